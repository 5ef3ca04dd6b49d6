#!/usr/bin/env python3
# Expected to fail
"""Two replicas of some shards lose their disks, and the third's host reboots. `status`, and a dry run on the engineer's laptop, say that
`ebb recover` goes on from the third. That one then restarts without its disk, and the command is typed on the control machine.

It must not start those shards empty, which nobody was shown: it is refused, and once the disk is back it loses nothing.
With --control the dry run is made on the control machine too. With --none there is no dry run.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3", "--listen", "127.0.0.1:7400")
    lab.create(members=9, coordinators=3, shards=32)
    lab.url, voters, laptop = lab.json("endpoint", "db")["url"], set(lab.status()["coordinators"]), lab.root / "laptop"
    lab.ebb("connect", "https://127.0.0.1:7400", "--token-file", lab.home / "token", home=laptop)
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
    assert lab.until(lambda: "ebb recover" in lab.complaints(), 45, 1)
    lab.show()
    if "--none" not in sys.argv:
        lab.say(lab.ebb("recover", "db", "--dry-run", home=lab.home if "--control" in sys.argv else laptop).stdout)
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
