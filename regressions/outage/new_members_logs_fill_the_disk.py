#!/usr/bin/env python3
"""A change that was admitted doesn't get writes refused while the data stays the same size (docs/capacity.md).

Three members on disks of 512 MiB are grown to 18 on the same disks. A client then overwrites the same keys. Either the
growth is refused, or no write is. Needs root, for the mounts. With --control the cluster isn't grown.
"""

from disks import *

own_mounts()
control = "--control" in sys.argv
KEYS = 100 * MIB // 8192

with Lab() as lab:
    hosts = ["a-1", "b-1", "c-1"]
    for host in hosts:
        lab.disk(host, 512)
    free = lambda: [shutil.disk_usage(lab.home / "hosts" / host / "volumes").free // MIB for host in hosts]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(60))
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    lab.expect(put(url, "key", KEYS)["OK"] == KEYS, "the data fits")
    time.sleep(3)
    done = lab.ebb("scale", "db", "--members", 3 if control else 18, check=False)
    lab.say(f"MiB free: {free()}\n{done.stdout}{done.stderr}")
    lab.expect(
        done.returncode == 0 or "won't fit" in done.stderr, "the request is admitted, or refused for lack of room"
    )
    lab.converges(60)
    replies = collections.Counter()
    for _ in range(6):
        replies += put(url, "key", KEYS)
        lab.say(f"{dict(replies)}; MiB free: {free()}")
    lab.expect(set(replies) == {"OK"}, "no write is refused")
    lab.figure = f"scale exits with {done.returncode}; replies {dict(replies)}"
