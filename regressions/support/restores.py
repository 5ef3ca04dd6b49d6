"""Clients that record when each write was sent and acknowledged, and a check of restores against that."""

import datetime
import itertools
import math
import re

from harness import *


def unix(text):
    return datetime.datetime.fromisoformat(re.sub(r"(\.\d{6})\d+", r"\1", text)).timestamp()


def rfc3339(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.UTC).isoformat()


class Historian(threading.Thread):
    """Inserts, overwrites and deletes keys of its own. With ONCE, it sends each write until it is acknowledged."""

    def __init__(self, url, prefix):
        super().__init__(daemon=True)
        self.client, self.prefix, self.stop = Client(url), prefix, threading.Event()
        self.history = collections.defaultdict(list)
        self.start()

    def run(self):
        for turn in itertools.takewhile(lambda _: not self.stop.wait(0.002), itertools.count()):
            key = f"{self.prefix}:new:{turn}" if turn % 2 else f"{self.prefix}:old:{random.randrange(300)}"
            value = None if turn % 10 == 0 else b"%d" % turn
            sent = time.time()
            write = ("SET", key, value) if value else ("DEL", key)
            [reply] = self.client.insist([("ONCE", key, turn, *write)], time.monotonic() + 60)
            self.history[key].append((value, sent, math.inf if isinstance(reply, Refusal) else time.time()))

    def allowed(self, key, instant):
        """The last write that was acknowledged by then, and any that was in flight."""
        writes = self.history[key]
        settled = [None] + [value for value, _, acked in writes if acked < instant]
        return {settled[-1]} | {value for value, sent, acked in writes if sent <= instant <= acked}


def check_restore(lab, home, name, source, historians, members, at=None):
    """Restores, compares every key with the history at the cut's instant, and returns that instant."""
    began, when = time.monotonic(), ["--at", rfc3339(at)] if at else []
    asked = lab.ebb("restore", name, "--from", source, "--members", members, *when, home=home)
    instant = unix(re.search(r"as of (\S+Z)", asked.stdout)[1])
    lab.ebb("wait", name, "--timeout", "90s", home=home)
    took, client = time.monotonic() - began, Client(lab.ebb("endpoint", name, home=home).stdout.strip(), 10)
    expected = [(key, {value_of(key, size)}) for key, size in lab.filled.items()]
    expected += [(key, one.allowed(key, instant)) for one in historians for key in list(one.history)]
    wrong = []
    for first in range(0, len(expected), 500):
        lot = expected[first : first + 500]
        found = client.insist([("GET", key) for key, _ in lot], time.monotonic() + 20)
        wrong += [(key, str(seen)[:40]) for (key, allowed), seen in zip(lot, found) if seen not in allowed]
    what = f"{members} members, restored in {took:.1f} s, have all {len(expected)} keys as of {rfc3339(instant)}"
    lab.expect(not wrong and instant <= (at or math.inf), f"{what} {wrong[:3] or ''}".strip())
    lab.ebb("delete", "cluster", name, "--destroy-data", name, home=home)
    return instant
