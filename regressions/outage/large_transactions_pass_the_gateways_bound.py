#!/usr/bin/env python3
"""Once a gateway holds 256 MiB, large requests take turns, and it holds 512 MiB at most (docs/deploy.md, Limits of each port).

Many clients each send one transaction of 300 values of 100 KB, which is within the limit of 32 MiB. The gateway's memory must grow
by no more than its bound and a tenth. With --control there are four clients.
"""
# Expected to fail: the bug is open.

from heavy import *

CLIENTS, VALUE = 4 if CONTROL else int(os.environ.get("CLIENTS", 128)), os.urandom(100_000)

with Lab() as lab:
    signal.alarm(240)
    small_cluster(lab)
    memory, replies, links = Memory(lab), collections.Counter(), [proxy(lab, 120) for _ in range(CLIENTS)]
    time.sleep(0.5)
    before = memory.highest("gateway")

    def write(client):
        commands = [("MULTI",), *(("SET", f"{{{client % 8}}}:{n}", VALUE) for n in range(300)), ("EXEC",)]
        for command in commands:
            links[client].send([command])
        replies[kind_of([links[client].read() for _ in commands][-1])] += 1

    finish(together(CLIENTS, write))
    grown = memory.highest("gateway") - before
    lab.expect(grown <= GATEWAY_GROWTH_MIB * 1.1, "the gateway keeps to its bound")
    lab.figure = f"the gateway grew by {grown} MiB; {memory}; {dict(replies)}"
