#!/usr/bin/env python3
"""A member drops out, and its shards take more writes without it. Then one of the members that have those writes is
stopped with its disk intact, and the others lose their disks. `ebb recover` goes on from the old copies.

The newer copy was never lost, and its host was not forgotten. So either `recover` must refuse, or the copy must be used when its
member returns: every acknowledged write must read back. With `--control` that member is started before `recover`.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=10, coordinators=3)
    voters = set(lab.status()["coordinators"])
    replicas = lambda: {
        shard["id"]: [replica["member"] for replica in shard["replicas"]] for shard in lab.json("shards", "db")
    }
    shard, (old, newest, lost) = next((shard, trio) for shard, trio in replicas().items() if not voters & set(trio))
    lab.ebb("chaos", "down", old)
    lab.fill(4, "later")
    for writer in lab.writers:
        writer.stop.set()
    time.sleep(0.3)
    stand_in = next(member for member in replicas()[shard] if member not in (newest, lost))
    lab.say(f"shard {shard}: {old} has an old copy, {newest} is stopped, and {lost} and {stand_in} lose their disks")
    lab.ebb("chaos", "down", newest, lost, stand_in)
    lab.ebb("chaos", "wipe", lost, stand_in)
    lab.ebb("chaos", "revive", old, lost, stand_in, *[newest] * control)
    time.sleep(6)
    done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
    lab.say(
        f"exit {done.returncode}: "
        + next((line for line in done.stdout.splitlines() if line.startswith(f"{shard} ")), done.stdout + done.stderr)
    )
    time.sleep(3)
    lab.ebb("chaos", "heal")
    lab.converges(60, 10)
    lab.figure = f"{newest} came back {'before' if control else 'after'} `recover`"
