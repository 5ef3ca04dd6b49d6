#!/usr/bin/env python3
"""A pool of clients sends 4,000 requests a second. Every pod is deleted, and later a member freezes.

Neither stall is an overload, so its backlog must be served, and nothing refused. With --control nothing stalls.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", members=5)
    load = "bench db --rate 4000 --connections 4000 --keys 20000 --duration 20s -o json"
    lab.children.append(subprocess.Popen([EBB, "--home", lab.home, *load.split()], stdout=subprocess.PIPE))
    for fault in [] if "--control" in sys.argv else ["delete pods --all", "chaos freeze db-2"]:
        time.sleep(6)
        lab.ebb(*fault.split())
    counts = json.loads(lab.children[-1].communicate()[0])["counts"]
    lab.expect(lab.children[-1].returncode == 0, "every answer was right")
    lab.expect(counts["retries"] + counts["failed"] + counts["uncertain"] == 0, "nothing was refused")
    lab.figure = str(counts)
