#!/usr/bin/env python3
"""A member needs at most cacheSize plus 256 MiB, which is 320 MiB by default, with the largest requests too.

  1. One client sends one transaction that reads 64 MiB of values and sets one small key.
  2. 32 clients, spread over the 5 gateways, each send plain `SET`s of 8 MiB, one at a time, for 6 s.

No member's anonymous memory may pass 320 MiB. `--control` uses values of 256 KiB.
"""

import re

from crowds import *

LIMIT, VALUE = 320, os.urandom(256 << 10 if CONTROL else 8 * MIB)


def anonymous_mib(pid):
    try:
        return int(re.search(r"RssAnon:\s+(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1]) // 1024
    except (OSError, TypeError):
        return 0


def connect(url):
    link = Link(Client(url).seed, password(lab), 60)
    assert link.call("AUTH", "proxy", password(lab)) == "OK"
    return link


def one_transaction():
    link = connect(lab.url)
    assert link.call("SET", "{k}", VALUE) == "OK"
    link.send([("MULTI",), ("MGET", *["{k}"] * 8), ("SET", "{k}:seen", 1), ("EXEC",)])
    return [link.read() for _ in range(4)][-1][-1]


def plain_sets():
    gateways = lab.json("endpoint", "db", "--all")["urls"]
    setter = lambda number, link: Repeat(lambda: link.call("SET", f"k{number}", VALUE) == "OK", 0.1)
    setters = [setter(number, connect(gateways[number % len(gateways)])) for number in range(32)]
    time.sleep(6)
    finish(*setters)
    return f"{sum(one.tries - one.failed for one in setters)} OK"


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5)
    peaks = {}
    for step in (one_transaction, plain_sets):
        lab.ebb("delete", "pods", "--all")
        lab.converges(30)
        seen = {pid: [0] for pid, name in processes(lab).items() if name.startswith("member")}
        watch = Repeat(lambda: [samples.append(anonymous_mib(pid)) for pid, samples in seen.items()], 0.01)
        outcome = step()
        finish(watch)
        peaks[step.__name__] = sorted(map(max, seen.values()), reverse=True)
        lab.expect(
            peaks[step.__name__][0] <= LIMIT, f"{step.__name__} ({outcome}) keeps every member within {LIMIT} MiB"
        )
    lab.figure = f"the members' peaks in MiB: {peaks}"
