#!/usr/bin/env python3
"""On a full cluster "writes that shrink a value or leave its size alone, such as `LPOP` or `EXPIRE`" go on (docs/capacity.md).

A hash has a field with a deadline. The disks fill, and the key is given a deadline. With --control no field has one. Needs root, for the mounts.
"""

from heavy import *

own_mounts()
with Lab() as lab:
    for host in (hosts := ["a-1", "b-1", "c-1"]):
        lab.disk(host, 300)
    small_cluster(lab, shards=4)
    link = proxy(lab)
    store(link, [("HSET", "session", "user", 1, "code", 2)])
    store(link, [("PING",) if CONTROL else ("HEXPIRE", "session", 9999, "FIELDS", 1, "code")])
    for top in (lab.home / "hosts" / host / "volumes" for host in hosts):
        subprocess.run(["fallocate", "-l", str(shutil.disk_usage(top).free - 90 * MIB), top / "other"], check=True)
    assert lab.until(lambda: str(link.call("SET", "{session}new", 1)).startswith("OOM"), 15)
    lab.figure = f"EXPIRE got {str(reply := link.call('EXPIRE', 'session', 60))[:40]}"
    lab.expect(reply == 1, "EXPIRE works")
