#!/usr/bin/env python3
"""A write that doesn't make a collection larger always works, also on a full cluster (docs/collections.md, Limits).

Each disk has two members, and other files leave 42 MiB of it free. One client then pops a list of 6 KB, and another deletes a
key of the same tag. Both must be answered, as on 0.6.0. With --control each disk has one member. Needs root, for the mounts.
"""

from heavy import *

HOSTS = ["a-1", "b-1", "c-1"]


def top(host):
    return lab.home / "hosts" / host / "volumes"


def timed(*command):
    began, reply = time.monotonic(), proxy(lab).call(*command)
    outcomes.append(f"{command[0]} {command[1]}: {kind_of(reply)[:60]} in {time.monotonic() - began:.1f} s")
    lab.expect(not isinstance(reply, Refusal) and time.monotonic() - began < 5, outcomes[-1])


own_mounts()
with Lab() as lab:
    for host in HOSTS:
        lab.disk(host, 400)
    small_cluster(lab, shards=6, members=3 if CONTROL else 6)
    link, outcomes = proxy(lab), []
    store(link, [("RPUSH", "{q}jobs", *(os.urandom(100) for _ in range(60))), ("SET", "{q}old", 1)])
    store(link, [("SET", f"other{number}", 1) for number in range(3)])
    for _ in range(4):
        for host in HOSTS:
            if (extra := shutil.disk_usage(top(host)).free - 42 * MIB) > 0:
                subprocess.run(["fallocate", "-l", str(extra), top(host) / f"other-{time.time_ns()}"], check=True)
        time.sleep(2)
    assert lab.until(lambda: str(link.call("SET", "{q}new", os.urandom(9000))).startswith("OOM"), 20, 1)
    lab.say(f"MiB free: {[shutil.disk_usage(top(host)).free // MIB for host in HOSTS]}")
    popper = together(1, lambda _: timed("LPOP", "{q}jobs"))
    time.sleep(1)
    commands = [("DEL", "{q}old"), ("GET", "{q}absent"), *(("DEL", f"other{number}") for number in range(3))]
    finish(together(len(commands), lambda number: timed(*commands[number])) + popper)
    lab.figure = "; ".join(lab.failures) or "all were answered"
