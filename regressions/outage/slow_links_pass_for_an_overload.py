#!/usr/bin/env python3
"""A pool of clients writes 3,000 values of 2 KB a second. Then every link between members takes 150 ms longer.

The members have capacity to spare, so writes must only take longer, and none be refused. With --control nothing is slow.
"""

from harness import *

# A gateway has a thread, and so a window, for each processor.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", members=5, mib=1)
    load = "bench db --rate 3000 --connections 4000 --keys 5000 --value-size 2000 --duration 18s -o json"
    lab.children.append(subprocess.Popen([EBB, "--home", lab.home, *load.split()], stdout=subprocess.PIPE))
    if "--control" not in sys.argv:
        time.sleep(6)
        lab.ebb("chaos", "slow", *"abcde", "--link", "150ms")
        time.sleep(8)
        lab.ebb("chaos", "heal")
    counts = json.loads(lab.children[-1].communicate()[0])["counts"]
    lab.expect(lab.children[-1].returncode == 0, "every answer was right")
    lab.expect(counts["retries"] + counts["failed"] + counts["uncertain"] == 0, "nothing was refused")
    lab.figure = str(counts)
