#!/usr/bin/env python3
"""A cluster that has been through `ebb recover` before loses its quorum again: three coordinators lose their disks, and the
other two are down. `ebb recover` starts a new quorum, and the cluster serves. Then the two come back.

They are from before the recovery, so they must drop their logs, and the cluster must converge with nobody's help. With
`--control` there were no earlier recoveries.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    signal.alarm(170)
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=2, members=10)
    for writer in lab.writers:
        writer.stop.set()

    def lose_logs(members):
        for volume in lab.get("volumes").values():
            if volume["member"] in members:
                shutil.rmtree(pathlib.Path(volume["path"], "coordinator"), ignore_errors=True)

    def recover(away=()):
        time.sleep(2)
        lab.say(next(line for line in lab.recover(give_up=away).stdout.splitlines() if "no quorum" in line))

    # After one earlier recovery the outcome is a coin's toss, and after two it is certain.
    for _ in range(0 if control else 2):
        most = lab.status()["coordinators"][:3]
        lab.ebb("chaos", "down", *most)
        lose_logs(most)
        lab.ebb("chaos", "revive", *most)
        recover()
        lab.converges(30, 10)

    voters = lab.status()["coordinators"]
    away, rest = voters[3:], [member for member in lab.members() if member not in voters[3:]]
    lab.ebb("chaos", "down", *voters, *rest)
    lose_logs(rest)
    lab.ebb("chaos", "revive", *rest)
    recover(away)
    lab.expect(
        lab.until(lambda: (shards := lab.status()["shards"]) and shards["writable"] == shards["total"] > 0, 30),
        "every shard takes writes",
    )
    lab.fill(1, "after")
    time.sleep(3)
    lab.say(f"the coordinators are {lab.status()['coordinators']}, and {away} come back")
    lab.ebb("chaos", "revive", *away)
    time.sleep(3)
    lab.converges(30, 10)
    lab.figure = f"once the two old coordinators are back, the cluster is {lab.status()['state']}"
