#!/usr/bin/env python3
"""A member whose disk is full must start after an upgrade and a reboot.

The build in EBB_OLD (02cd9fd) wrote no trailers, and a reboot takes the marks. So nothing shows that a log's last frame was synced, and a
start has to write it again, elsewhere.

--control has this build make the cluster too.
"""

import re

import harness
from harness import *

own_mounts()
with Lab() as lab:
    new = harness.EBB
    for zone in "abc":
        lab.disk(f"{zone}-1", 300)
    harness.EBB = new if "--control" in sys.argv else os.environ["EBB_OLD"]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(20)
    launches = "".join(path.read_text() for path in lab.home.glob("hosts/*/pods/*/*.json"))
    lab.ebb("down")
    for marks in re.findall(r'"marks":\s*"([^"]+)"', launches):
        shutil.rmtree(marks, ignore_errors=True)
    for zone in "abc":
        subprocess.run(["cp", "/dev/zero", lab.home / f"hosts/{zone}-1/volumes/junk"], capture_output=True)
    harness.EBB = new
    lab.ebb("up", "--convert")
    time.sleep(8)
    stopped = [
        name for name in ["db-1", "db-2", "db-3"] if "cannot open the volume's data" in lab.ebb("logs", name).stdout
    ]
    lab.figure = f"members that can't open their volumes: {stopped}"
    lab.expect(not stopped, "every member starts")
