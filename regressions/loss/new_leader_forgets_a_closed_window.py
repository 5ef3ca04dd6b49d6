#!/usr/bin/env python3
"""After any wait, a proof's reading "must also be later than the end of that wait", and "a drain that copies nothing for a minute
has waited too" (docs/guarantees.md, 2).

A drain is half done when its window closes for 70 s. Meanwhile one value of each shard that has moved is damaged on the members that
stay, so only the leaver has it. The coordinators' leader restarts once, and the window opens. The volume may not go until those values
are mended.

--control restarts nothing. The wait and the damage are the same.
"""

from earlier_readings import *

with Lab() as lab:
    before = start(lab, "a=2,b=1,c=1", members=4, coordinators=3, shards=8, drainRate="12MiB")
    [leaver] = lab.scale(3)
    assert lab.until(lambda: 0 < len(lab.shards_of(leaver)) < len(before[leaver]) - 1, 60)
    hour = time.gmtime().tm_hour
    lab.ebb("scale", "db", "--window", f"{(hour + 6) % 24:02}:00-{(hour + 7) % 24:02}:00")
    time.sleep(65)
    assert lab.stages()[leaver][-1] == "excluded"
    # If the leader is slow to restart, the leaver takes these back.
    moved = before[leaver] - lab.shards_of(leaver)
    if "--control" not in sys.argv:
        leader = lab.status()["coordinatorHealth"]["leader"]
        lab.say(f"the leader is {leader}, and the leaver {leaver}")
        lab.ebb("chaos", "kill", leader)
    time.sleep(15)
    keys = damage(lab, leaver, one_key_of_each(lab, moved), set(before) - {leaver})
    lab.ebb("scale", "db", "--window", "any")
    judge(lab, leaver, keys)
