#!/usr/bin/env python3
"""A block that is bad on every replica must not let logs fill the disks, or else `ebb recover` must still end that.

The shard takes an eighth of each disk. While the block is bad, a client overwrites one other key with more bytes than a disk holds. A person then
runs `ebb recover`, and the cluster must converge and take writes.

With --last-copy two of the disks come back empty. --control overwrites nothing.
"""

from harness import *

own_mounts()
with Lab() as lab:
    signal.alarm(240)
    for host in ["a-1", "b-1", "c-1", "d-1", "e-1"]:
        lab.disk(host, 800)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=1)
    lab.url, members = lab.json("endpoint", "db")["url"], list(lab.members())
    lab.fill(100)
    victim, *others = lab.filled
    value = value_of(victim, 8192)
    lab.ebb("chaos", "down", *members)
    for path in lab.home.glob("hosts/*/volumes/*/data/*.table"):
        if (at := path.read_bytes().find(value)) >= 0:
            spoil_table(path, at + 100)
    lab.ebb("chaos", "revive", *members)
    if "--last-copy" in sys.argv:
        lab.converges(20)
        lab.ebb("chaos", "wipe", *[it["member"] for it in lab.json("shards", "db")[0]["replicas"]][1:])
    assert Client(lab.url, 10).insist([("GET", victim)], time.monotonic() + 8) != [value]

    client, written, replies = Client(lab.url, 10), 0, ["OK"]
    while written < 1000 and replies == ["OK"] and "--control" not in sys.argv:
        replies, written = client.insist([("SET", "other", os.urandom(MIB))], time.monotonic() + 5), written + 1
    free = [shutil.disk_usage(path).free // MIB for path in lab.home.glob("hosts/*/volumes")]
    lab.figure = f"after {written} MiB of overwrites the disks have {free} MiB free, and SET gets {replies[0][:30]}"
    lab.show()
    done = lab.recovery(check=False)
    lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
    lab.expect(lab.converges(60), "the cluster converges")
    lab.expect(client.insist([("SET", "other", "x")], time.monotonic() + 10) == ["OK"], "it takes writes")
    seen = Client(lab.url, 20).insist([("GET", key) for key in others[::10]], time.monotonic() + 10)
    lab.expect(seen == [value_of(key, 8192) for key in others[::10]], "other keys read back")
