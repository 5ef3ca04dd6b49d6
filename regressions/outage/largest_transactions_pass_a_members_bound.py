#!/usr/bin/env python3
"""A member stays within `cacheSize` plus 256 MiB (docs/capacity.md, Memory).

128 clients each send one transaction of 300 values of 100 KB. With --control there are two clients.
"""

from heavy import *

CLIENTS, VALUE = 2 if CONTROL else 128, os.urandom(100_000)


def write(client):
    commands = [("SET", f"{{{client % 8}}}:{number}", VALUE) for number in range(300)]
    replies[kind_of(transaction(proxy(lab, 200), commands))[:20]] += 1


with Lab() as lab:
    signal.alarm(280)
    small_cluster(lab)
    memory, replies = Memory(lab), collections.Counter()
    finish(together(CLIENTS, write))
    lab.figure = f"{memory}; {dict(replies)}"
    lab.expect(replies["done"] > CLIENTS / 2, "most transactions run")
    lab.expect(memory.highest() <= MEMBER_BOUND_MIB, f"no member passes {MEMBER_BOUND_MIB} MiB")
