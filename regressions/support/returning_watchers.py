"""Shared by the scenarios in which many watchers lose their connections, and send their transactions on new ones."""

import collections
import contextlib
import itertools
import threading
import time
from collections.abc import Iterator

from harness import Link, Refusal
from watchers import end


@contextlib.contextmanager
def returning_watchers(
    name: str, address: tuple, password: str, count: int, pause: float
) -> Iterator[collections.Counter]:
    """Each watches a new key, which another connection then sets. Its connection is reset, and `pause` seconds later
    it writes the key in a transaction on a new one. Counts how many of those `ran`, and how many were `stopped`."""
    stop, outcomes = threading.Event(), collections.Counter()

    def connect(library: str) -> Link:
        link = Link(address, password, 30)
        link.call("CLIENT", "SETINFO", "LIB-NAME", library)
        return link

    def work(worker: int) -> None:
        other = Link(address, password, 30)
        for turn in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            # A library's lost watches are listed in one note, which a new name keeps short.
            key, library = f"{name}:{worker}:{turn}", f"redis-rs({name}-{worker}-{turn // 50})"
            link = connect(library)
            is_spoilt = link.call("WATCH", key) == "OK" and other.call("SET", key, "theirs") == "OK"
            end(link, by_reset=True)
            if is_spoilt:
                time.sleep(pause)
                (link := connect(library)).send([("MULTI",), ("SET", key, "mine", "GET"), ("EXEC",)])
                reply = [link.read() for _ in range(3)][-1]
                assert reply in ([b"theirs"], []) or isinstance(reply, Refusal), reply
                outcomes["ran" if reply == [b"theirs"] else "stopped"] += 1
                end(link)

    threads = [threading.Thread(target=work, args=(worker,), daemon=True) for worker in range(count)]
    for thread in threads:
        thread.start()
    try:
        yield outcomes
    finally:
        stop.set()
        for thread in threads:
            thread.join()
