#!/usr/bin/env python3
"""A follower of the only shard, of 6 MiB, is replaced under a cap at which the copy takes 55 s. There is no fault.

The data is written in three lots, each followed by many overwrites of one key, so that it lies in several tables. At this
rate, about 110 KiB a second, the sockets' buffers hold well over 10 s of the copy. The drain must end within 80 s, and
move at most 1.15 times the least. With --control the cap is 11 times higher.
"""

from crowds import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=0, members=5, coordinators=3, shards=1)
    client, padding = Client(lab.url, 10), [("SET", "padding", os.urandom(8192))] * 128
    for lot in range(3):
        lab.fill(2, f"lot{lot}")
        for _ in range(28):
            client.insist(padding, time.monotonic() + 10)
    time.sleep(2)
    [shard] = lab.json("shards", "db")
    leaver = next(r["member"] for r in shard["replicas"] if r["member"] != shard["primary"])
    tables = [path.stat().st_size >> 10 for path in pathlib.Path(lab.get("volumes")[leaver]["path"]).rglob("*.table")]
    lab.say(f"its tables, in KiB: {tables}")
    drain = Drain(lab, leaver, seconds=5 if CONTROL else 55)
    drain.ends(80, 1.15)
    failed = [
        line
        for member in lab.members()
        for line in lab.ebb("logs", member, "--tail", 10000, check=False).stdout.splitlines()
        if "ended early" in line
    ]
    lab.say(f"the last copy that failed: {failed[-1:]}")
    lab.figure += f", {len(failed)} failed copies logged"
