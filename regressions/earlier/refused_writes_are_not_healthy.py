#!/usr/bin/env python3
"""Members refuse writes for lack of room: first because their disks are nearly full, then at volumeSize.

Each time, within 15 s, the cluster's row in `ebb status` must differ from a healthy one, and neither
`ebb status -o json` nor `ebb_shards_writable` may count every shard as writable. Once there is room again, all
three must say that all is well.
"""

import http.client
import re

from disks import *

own_mounts()
with Lab() as lab:
    hosts = [f"{zone}-1" for zone in "abcde"]
    for host in hosts:
        lab.disk(host, 512)
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=8, members=5, volumeSize="32MiB")
    # The later columns hold rates and latencies, which differ between any two looks.
    row = lambda: next(line.split()[:3] for line in lab.ebb("status").stdout.splitlines() if line.startswith("db "))
    healthy, misled = row(), []

    def gauges():
        link = http.client.HTTPConnection((lab.home / "orchestrator" / "address").read_text().strip(), timeout=10)
        link.request(
            "GET", "/metrics", headers={"Authorization": "Bearer " + (lab.home / "viewer-key").read_text().strip()}
        )
        text = link.getresponse().read().decode()
        return [
            float(re.search(rf'^{name}{{cluster="db"}} (\S+)', text, re.MULTILINE)[1])
            for name in ("ebb_shards_writable", "ebb_shards")
        ]

    def say_all_is_well():
        shards, (writable, total) = lab.json("status")[0]["shards"], gauges()
        views = {
            "the fleet table": row() == healthy,
            "the fleet JSON": shards["writable"] == shards["total"],
            "ebb_shards_writable": writable == total,
        }
        return [view for view, well in views.items() if well]

    def refused():
        return put(lab.url, f"probe{random.random()}", 100, 32)["OOM"]

    def look(cause):
        lab.expect(lab.until(refused, 10, 0.5), f"writes are refused {cause}")
        lab.until(lambda: not say_all_is_well(), 15, 0.5)
        views, count = say_all_is_well(), refused()
        lab.say(
            f"{count} of 100 writes get OOM, and ebb_shards_writable is {gauges()[0]:.0f}\n{lab.ebb('status').stdout}"
        )
        misled.extend(views if count else [])
        lab.expect(not (count and views), f"no view says that all is well {cause} {views or ''}".strip())

    def recovers():
        lab.expect(
            lab.until(lambda: not refused() and len(say_all_is_well()) == 3, 20, 0.5),
            "with room, writes pass and every view says so",
        )

    recovers()
    ballast = [lab.home / "hosts" / host / "volumes" / "ballast" for host in hosts]
    for path in ballast:
        with path.open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(path.parent).free - 32 * MIB)
    look("on nearly full disks")
    for path in ballast:
        path.unlink()
    recovers()
    lab.fill(64, "more", patience=3)
    look("at volumeSize")
    lab.ebb("scale", "db", "--members", 5, "--volume-size", "256MiB")
    recovers()
    lab.figure = f"{len(misled)} of 6 views said that all was well while writes were refused"
