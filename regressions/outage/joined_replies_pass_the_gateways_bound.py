#!/usr/bin/env python3
"""A gateway holds 512 MiB at most (docs/deploy.md, Limits of each port), also while it joins the parts of an MGET across slots.

32 clients each ask three times for 56 values of 1 MB in two slots, and read at once. Each reply must be whole or `UNCERTAIN`.
With --control there are two clients.
"""

from heavy import *

CLIENTS, VALUE = 2 if CONTROL else 32, os.urandom(1_000_000)
KEYS = [f"{{{n % 2}}}:{n}" for n in range(56)]

with Lab() as lab:
    signal.alarm(240)
    small_cluster(lab)
    memory, replies, links = Memory(lab), collections.Counter(), [proxy(lab, 120) for _ in range(CLIENTS)]
    store(links[0], [("SET", key, VALUE) for key in KEYS])
    time.sleep(2)
    memory.reset()
    time.sleep(0.5)
    before = memory.highest("gateway")

    def read(client):
        for _ in range(3):
            reply = links[client].call("MGET", *KEYS)
            replies["whole" if reply == [VALUE] * len(KEYS) else str(reply)[:70]] += 1

    finish(together(CLIENTS, read))
    grown = memory.highest("gateway") - before
    is_right = all(it.startswith(("whole", "UNCERTAIN")) for it in replies)
    lab.expect(is_right and replies["whole"], "some replies are whole, and the rest are errors")
    lab.expect(grown <= GATEWAY_GROWTH_MIB * 1.1, "the gateway keeps to its bound")
    lab.figure = f"the gateway grew by {grown} MiB; {dict(replies)}"
