#!/usr/bin/env python3
"""Local gateways serve watches beside members of the release before, and a lost watch is known at the others once the members
have this one (docs/local-gateway.md; docs/client-details.md, Lost watches).

A cluster of $EBB_0_6_0 has two local gateways of this build, and one of its own. It is upgraded and rolled back, while programs
that connect for each increment count under `WATCH` at all three. After each step a watcher is cut and returns at its own gateway,
and after the upgrade at the other. One gateway then gets `SIGUSR2` under an open watch.

No lost watch's transaction may run, and no other may be refused. With --control the watchers aren't cut.
"""

import contextlib
from collections.abc import Iterator

import harness
from harness import *
from own_gateways import OwnGateway, make_token, small_cluster
from watchers import end

NEW, OLD = EBB, os.environ["EBB_0_6_0"]


def connect(gateway: OwnGateway) -> Link:
    link = gateway.link()
    link.call("CLIENT", "SETINFO", "LIB-NAME", "redis-rs")
    return link


def write(link: Link, key: str, value: object = "mine") -> object:
    link.send([("MULTI",), ("SET", key, value), ("EXEC",)])
    return [link.read() for _ in range(3)][-1]


def count(gateway: OwnGateway, stop: threading.Event) -> None:
    key = f"count:{gateway.address[1]}"
    while not stop.wait(0.02):
        link = connect(gateway)
        if not isinstance(reply := link.call("WATCH", key), Refusal):
            reply = write(link, key, int(link.call("GET", key) or 0) + 1)
        outcomes[reply[:60] if isinstance(reply, Refusal) else "ran" if reply else "aborted"] += 1
        link.call("QUIT")


@contextlib.contextmanager
def counting() -> Iterator[None]:
    stop = threading.Event()
    workers = [threading.Thread(target=count, args=(gateway, stop), daemon=True) for gateway in gateways]
    for worker in workers:
        worker.start()
    yield
    lab.expect(all(worker.is_alive() for worker in workers), "no connection fails")
    stop.set()
    for worker in workers:
        worker.join()


def lose_a_watch(key: str, own: OwnGateway, other: OwnGateway) -> None:
    watcher = connect(own)
    assert watcher.call("WATCH", key) == "OK" and Client(lab.url).call("SET", key, "theirs") == "OK"
    if "--control" not in sys.argv:
        end(watcher, by_reset=True)
        watcher = connect(other)
    lab.expect(write(watcher, key) != ["OK"], f"the transaction is stopped {key}")


def move(*words: str) -> None:
    lab.ebb("upgrade", *words)
    lab.ebb("wait", "--all", "--timeout", "90s")
    time.sleep(2)


with Lab() as lab:
    harness.EBB = OLD
    small_cluster(lab)
    token, outcomes = make_token(lab, "app"), collections.Counter()
    programs = {6379: NEW, 6380: NEW, 6381: OLD}
    first, second, _ = gateways = [OwnGateway(lab, token, port, program=it).start() for port, it in programs.items()]
    time.sleep(3)
    with counting():
        lose_a_watch("before the upgrade", first, first)
        move("--to", NEW, "--soak", "0s")
        lose_a_watch("after the upgrade", first, second)

    watcher = connect(first)
    assert watcher.call("WATCH", "open") == "OK"
    first.process.send_signal(signal.SIGUSR2)
    assert lab.until(lambda: "upgrade is done" in first.log.read_text(), 30)
    lab.expect(write(connect(second), "{open}:other") == ["OK"], "a watch that was passed on stops nobody")
    lab.expect(write(watcher, "open") == ["OK"], "its own transaction runs")

    with counting():
        move("--rollback")
        lose_a_watch("after the rollback", first, first)
    lab.expect(set(outcomes) <= {"ran", "aborted"}, "no other transaction is refused")
    lab.figure = f"the others got {dict(outcomes)}"
