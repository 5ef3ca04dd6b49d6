#!/usr/bin/env python3
"""200 members on 50 hosts share six processors with far more load than they can serve, and shrink to 120.

Every shard keeps its three copies, so the leavers' folders must be gone within 100 s. Their tickets often run out first,
since each question waits a second or two for the leader. It shows in some runs only. With `--control` there is no load.
"""

from harness import *

control = "--control" in sys.argv
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-6:])
with Lab() as lab:
    lab.ebb("up", "--hosts", ",".join(f"{zone}=10" for zone in "abcde"))
    lab.create(members=200)
    load = "bench db --duration 5m --keys 1000000 --skew 0 --value-size 64B --clients 400 --pipeline 8"
    for _ in range(0 if control else 6):
        # A session of its own gives it the same share of the processors as a host has.
        command = [EBB, "--home", lab.home, *load.split()]
        lab.children.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, start_new_session=True))
    lab.scale(120)
    left = lambda: len(list(lab.home.glob("hosts/*/volumes/db-*"))) - 120
    lab.until(lambda: not left(), 100, step=1)
    lab.figure = f"{left()} of 80 leavers' folders are left"
    lab.expect(not left(), "the leavers' folders are removed")
