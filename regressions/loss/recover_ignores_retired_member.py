#!/usr/bin/env python3
"""A member is replaced while its agent is stopped, so it is retired but still runs, with its folder
and full copies. Then all three present replicas of one of its shards lose their disks, and `ebb recover` is run.

The retired member's copy is the best one left and has every write, so the shard must not start again empty. With `--control`
the member isn't replaced; it is the one replica that keeps its disk.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=10, coordinators=3)
    for writer in lab.writers:
        writer.stop.set()
    voters = set(lab.status()["coordinators"])
    replicas = lambda: {
        shard["id"]: [replica["member"] for replica in shard["replicas"]] for shard in lab.json("shards", "db")
    }
    shard, (kept, *_) = next((shard, trio) for shard, trio in replicas().items() if not voters & set(trio))
    held = lab.shards_of(kept)
    if not control:
        host = lab.members()[kept]["host"]
        os.kill(lab.get("hosts")[host]["pid"], signal.SIGSTOP)
        lab.until(lambda: not lab.get("hosts")[host]["ready"], 10)
        lab.ebb("replace", "db", kept)
        lab.expect(
            lab.until(lambda: "verified" in lab.stages()[kept], 30) and lab.member_processes(kept),
            f"{kept} is retired, and still runs",
        )
    lost = [member for member in replicas()[shard] if member != kept]
    lab.ebb("chaos", "down", *lost)
    lab.ebb("chaos", "wipe", *lost)
    lab.ebb("chaos", "revive", *lost)
    time.sleep(6)
    rows = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False).stdout.splitlines()
    emptied = [int(row.split()[0]) for row in rows if "starts again empty" in row and int(row.split()[0]) in held]
    lab.expect(not emptied, f"no shard of which {kept} has a copy starts again empty ({len(emptied)} do)")
    lab.ebb("chaos", "heal")
    lab.converges(40, 10)
    lab.figure = f"{len(emptied)} shards were emptied beside a running member with a full copy"
