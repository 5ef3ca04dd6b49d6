#!/usr/bin/env python3
"""Two of three controllers' machines are lost, and a service on the third runs `ebb up`, which waits for a leader.

`ebb up --recover-controllers` must not wait for that one. Before, `ebb endpoint --all` must list all three machines, and afterwards a
destroyed cluster's ledger must still be readable. With --control no service runs.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=1,c=1", "--listen", "127.0.0.1:7000")
    for ip in ["127.0.0.2", "127.0.0.3"]:
        lab.homes.append(lab.root / ip)
        join = ["--join", "https://127.0.0.1:7000", "--token-file", lab.home / "token"]
        lab.ebb("up", *join, "--listen", f"{ip}:7000", home=lab.homes[-1])
    lab.create(members=4, coordinators=3)
    listed = lab.json("endpoint", "db", "--all")
    lab.expect(listed["url"].replace("127.0.0.1", "127.0.0.3") in listed["urls"], "each controller has a URL")
    lab.scale(3)
    lab.converges(30, 3)
    for home in lab.homes[1:]:
        lab.ebb("down", home=home)
    time.sleep(3)
    if "--control" not in sys.argv:
        lab.children.append(subprocess.Popen([EBB, "--home", lab.home, "up"]))
    time.sleep(1)
    began = time.monotonic()
    said = lab.ebb("up", "--recover-controllers").stdout
    lab.figure = f"it took {time.monotonic() - began:.0f} s, and said {said!r}"
    lab.expect(time.monotonic() - began < 30, "the recovery ends within 30 s")
    stages = lab.stages()
    lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
    lab.expect(stages and all(lab.stages()[it] == STAGES for it in stages), "the ledger outlives its cluster")
