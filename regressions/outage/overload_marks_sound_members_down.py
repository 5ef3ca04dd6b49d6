#!/usr/bin/env python3
"""200 members on 50 hosts share six processors with far more load than they can serve, and shrink to 120.

Nothing is at fault, so no member may be marked down, replaced for a stall or sidelined. Those on the host of the
coordinators' leader are the likeliest. With `--control` there is no load.
"""

import re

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
    time.sleep(80)
    logs = "".join(log.read_text() for log in lab.home.glob("hosts/*/pods/db-*/log"))
    verdicts = re.findall("silent for too long|a replica has stalled|a slow member is sidelined", logs)
    lab.figure = f"verdicts: {dict(collections.Counter(verdicts))}"
    lab.expect(not verdicts, "no sound member is judged slow or down")
