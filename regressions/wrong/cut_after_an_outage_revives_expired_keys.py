#!/usr/bin/env python3
"""Every process is down for 83 s, and the first cut after that is restored. No clock is wrong.

docs/backups.md: "Keys keep their deadlines, so those that have expired since are gone." --control has no outage.
"""

from restores import *

LOCKS, SESSIONS = ([f"{kind}:{number}" for number in range(500)] for kind in ["lock", "session"])

with Lab() as lab:
    signal.alarm(200)

    def run(name, commands):
        replies = Client(lab.json("endpoint", name)["url"], 10).insist(commands, time.monotonic() + 20)
        assert not any(isinstance(reply, Refusal) for reply in replies), replies[:3]
        return replies

    place = f"file://{lab.root}/backups"
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, backup={"to": place})
    run("db", [("SET", key, "v", "EX", 600) for key in SESSIONS])
    time.sleep(3)
    run("db", [("SET", key, "held", "EX", 90) for key in LOCKS])
    began = time.time()
    if "--control" not in sys.argv:
        lab.ebb("chaos", "kill", "all")
    time.sleep(83)
    lab.ebb("up")
    first_cut = lambda: (at := lab.status()["backup"]["latest"]) and unix(at) > began + 80 and at
    wanted = lab.until(first_cut, 20, 0.05)
    assert lab.until(lambda: not any(run("db", [("GET", key) for key in LOCKS])), 30, 1)

    lab.say(lab.ebb("restore", "new", "--from", place, "--at", wanted).stderr)
    lab.ebb("wait", "new", "--timeout", "40s")
    back = [life for life in run("new", [("TTL", key) for key in LOCKS]) if life != -2]
    ends = [run(name, [("EXPIRETIME", key) for key in SESSIONS]) for name in ["db", "new"]]
    moved = [new - old for old, new in zip(*ends) if abs(new - old) > 3]
    lab.expect(not back, "keys that have expired are gone from the restore")
    lab.expect(not moved, "the others keep their deadlines")
    lab.figure = (
        f"{len(back)} of {len(LOCKS)} expired keys are back, for {max(back, default=0)} s; "
        f"{len(moved)} of {len(SESSIONS)} deadlines moved, by {max(moved, default=0)} s"
    )
