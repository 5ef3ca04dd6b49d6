#!/usr/bin/env python3
# Expected to fail
"""A gateway with a lossy or cut link to one member goes through another (H4, docs/health.md, docs/limits.md).

The path from one host to one member silently loses packets of over 1,450 bytes, as after an MTU is lowered on the way.
With --control it loses all packets, which Ebb does go round.
"""

from harness import *
from links import FAR, FarHost, run

with Lab() as lab:
    far = FarHost(lab)
    sizes = "" if "--control" in sys.argv else "ip length > 1450"
    rule = f"ip saddr {FAR} tcp dport {far.member.split(':')[1]} {sizes} drop"
    run("nft -f -", input=f"table ip cut {{\n chain c {{ type filter hook input priority 0; {rule}; }}\n}}\n")
    links = [Link((FAR, far.gateway.port), far.gateway.password, 10) for _ in range(40)]
    [link.call("CLIENT", "SETINFO", "LIB-NAME", "mine") for link in links]

    end, rounds = time.monotonic() + 80, []
    while time.monotonic() < end and len(rounds) < 100 and rounds[-5:] != [0] * 5:
        [link.send([("SET", f"page:{n}", bytes(2000))]) for n, link in enumerate(links)]
        replies = collections.Counter(link.read()[:70] for link in links)
        rounds.append(len(links) - replies["OK"])
        lab.say(f"{dict(replies)}; {lab.status()['state']} {lab.complaints()[:150]}")
        time.sleep(1)
    lab.expect(not all(rounds[-5:]), "within 80 s, that host's clients can write 2 kB to every key again")
    lab.figure = f"of {len(links)} writes a round, these failed: {rounds}"
    run("nft delete table ip cut")
