#!/usr/bin/env python3
"""`ebb recover` is refused if it would lose more than `status` promised (docs/runbook.md, Last resort).

Two replicas of some shards lose their disks, and the third's host reboots. Plain `ebb status` says that going on loses nothing. The third then
restarts without its disk, and the command is typed. It must not start those shards empty. With --control the person ran `ebb status db`.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=32)
    lab.url, voters = lab.json("endpoint", "db")["url"], set(lab.status()["coordinators"])
    shard = next(it for it in lab.json("shards", "db") if not {r["member"] for r in it["replicas"]} & voters)
    *lost, last = [replica["member"] for replica in shard["replicas"]]
    keys = [key for n in range(9999) if shard["slots"][0] <= slot(key := f"key:{n}") <= shard["slots"][1]][:100]
    assert set(Client(lab.url, 10).insist([("SET", key, "x") for key in keys], time.monotonic() + 10)) == {"OK"}
    read = lambda seconds: Client(lab.url, 2).insist([("GET", key) for key in keys], time.monotonic() + seconds)
    time.sleep(2)
    lab.ebb("chaos", "down", *lost, last)
    lab.ebb("chaos", "wipe", *lost)
    lab.ebb("chaos", "drop-marks", last)
    lab.ebb("chaos", "heal")
    status = lambda: lab.ebb("status", *(["db"] if "--control" in sys.argv else [])).stdout
    assert lab.until(lambda: "loses nothing" in status(), 45, 1)
    time.sleep(3)
    lab.say(status())
    lab.ebb("chaos", "snapshot", last)
    lab.ebb("chaos", "wipe", last)
    time.sleep(5)
    done = lab.recovery(check=False)
    lab.say(f"exit {done.returncode}: {done.stdout}{done.stderr}")
    missing = read(5).count(None)
    time.sleep(5)
    lab.ebb("chaos", "restore", last)
    time.sleep(5)
    lab.say(lab.recovery("--dry-run", check=False).stdout)
    lab.recovery(check=False)
    found = read(10).count(b"x")
    lab.figure = f"it exited {done.returncode}; {missing} of {len(keys)} keys then read as absent, and {found} return with the disk"
    lab.expect(not missing, "no shard starts empty unless a person was shown that")
