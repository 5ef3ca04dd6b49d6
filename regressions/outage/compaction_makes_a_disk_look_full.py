#!/usr/bin/env python3
"""Writes are refused at 100% of a disk's capacity, which leaves "room for logs and compactions" (docs/capacity.md).

Three members have ext4 disks that write 20 MB/s, and two shards of 150 MiB. Other files leave 410 MiB free on each, so that they are 70% full.
Clients overwrite values of 8 KiB, at 1 MB/s in all, for 100 s. None may get `OOM` when a shard is compacted.

With --control there are no other files. Needs root, mkfs.ext4 and the first version's blkio cgroup.
"""

from capped import *
from heavy import *

HOSTS, FREE_MIB = ["a-1", "b-1", "c-1"], int(os.environ.get("FREE", 410))
RATE, NOISE = int(os.environ.get("RATE", 20)) * 10**6, os.urandom(1 << 20)
ZONES = "abcde"[: int(os.environ.get("ZONES", 3))]
OTHERS = [("INCR", "counter"), ("GET", "counter"), ("DEL", "{counter}other"), ("TYPE", "elsewhere")]


def top(host):
    return lab.home / "hosts" / host / "volumes"


def leave_free():
    for host in [] if CONTROL else HOSTS[: int(os.environ.get("TIGHT", 3))]:
        if (extra := shutil.disk_usage(top(host)).free - FREE_MIB * MIB) > MIB:
            subprocess.run(
                ["fallocate", "-l", str(extra), top(host).parent / "volumes" / f"other-{time.time_ns()}"], check=True
            )


def step(link, number):
    began, at = time.monotonic(), random.randrange(1 << 19)
    overwrite = ("SET", f"base:{random.randrange(38400)}", NOISE[at : at + 8192])
    command = OTHERS[number] if number < len(OTHERS) else overwrite
    reply = link.call(*command)
    waits.append((time.monotonic() - began, command[0]))
    return [reply]


own_mounts()
with Lab() as lab:
    signal.alarm(280)
    disks = CappedDisks(lab, ZONES, 900)
    lab.create(members=len(ZONES), coordinators=3, shards=2)
    lab.url, waits = lab.json("endpoint", "db")["url"], []
    assert not lab.fill(300, patience=100)
    for _ in range(3):
        time.sleep(3)
        leave_free()
    for name, pod in disks.pods().items():
        confine("blkio", name, pod["pid"], {"blkio.throttle.write_bps_device": f"{disks.devices[pod['host']]} {RATE}"})
    load = Load(lab, 12, step, gap=0.06)
    for _ in range(20):
        count = len(waits)
        time.sleep(5)
        lab.say(
            f"{len(waits) - count} writes; MiB free: {[shutil.disk_usage(top(host)).free // MIB for host in HOSTS]}"
        )
    lab.show()
    replies = load.end()
    longest = {name: round(max(wait for wait, it in waits if it == name), 1) for name in {it for _, it in waits}}
    lab.figure = f"{replies}; the longest waits, in seconds: {longest}"
    lab.expect(set(replies) == {"done"} and max(longest.values()) < 3, "no request fails, or waits for 3 s")
