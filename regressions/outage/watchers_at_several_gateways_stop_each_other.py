#!/usr/bin/env python3
"""Only a watch that is lost may cost another connection its transaction (docs/client-details.md, Lost watches).

Programs of one library count one key up under `WATCH`, at three local gateways and at a host's. Each connects for each
increment, so every transaction asks about the others' open watches. Each member in turn is then frozen, while a
connection at a local gateway watches a key, and runs its first transaction.

Nothing may be refused, and the count must be right. With --control no member is frozen.
"""

from addresses import gateway_of
from harness import *
from own_gateways import OwnGateway, make_token, small_cluster


def connect(address: tuple) -> Link:
    link = Link(address, password, 30)
    link.call("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
    return link


def increment(link: Link, key: str) -> object:
    if isinstance(reply := link.call("WATCH", key), Refusal):
        return reply
    link.send([("MULTI",), ("SET", key, int(link.call("GET", key) or 0) + 1), ("EXEC",)])
    return [link.read() for _ in range(3)][-1]


def work(address: tuple) -> None:
    while time.monotonic() < deadline:
        reply = increment(link := connect(address), "count")
        outcomes.append(reply[:40] if isinstance(reply, Refusal) else "ran" if reply else "aborted")
        link.call("QUIT")


with Lab() as lab:
    small_cluster(lab, "a=1,b=1,c=1,d=1,e=1", 5)
    gateways = [OwnGateway(lab, make_token(lab, f"app{port}"), port).start() for port in (6379, 6380, 6381)]
    time.sleep(4)
    password, outcomes, deadline = gateways[0].password, [], time.monotonic() + 10
    addresses = [gateway_of("127.0.0.1", lab.url), *(it.address for it in gateways)]
    workers = [threading.Thread(target=work, args=(address,)) for address in addresses * 2]
    for step in threading.Thread.start, threading.Thread.join:
        for worker in workers:
            step(worker)
    count = int(Client(lab.url).call("GET", "count"))
    lab.expect(count == outcomes.count("ran") > 0, "each transaction that ran counts once")
    for member in lab.members():
        if "--control" not in sys.argv:
            lab.ebb("chaos", "freeze", member)
        for turn in range(6):
            reply = increment(connect(gateways[0].address), f"{member}:{turn}")
            outcomes.append(reply[:40] if isinstance(reply, Refusal) else "ran" if reply else "aborted")
        lab.ebb("chaos", "heal")
        lab.converges(30, 5)
    lab.expect(set(outcomes) <= {"ran", "aborted"}, "nothing is refused")
    lab.figure = f"the transactions got {dict(collections.Counter(outcomes))}"
