#!/usr/bin/env python3
"""The store "keeps the last 1,000 similar rows of each token" (docs/security.md).

One controller misses 1,000 readings of a password, and is then recovered. Ten more follow, the others rejoin, and fifteen more follow. The
audit must have those last 25. With --control all three are started first, so there is nothing to recover from.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400")
    lab.create(members=3, coordinators=3, shards=4)
    others = [lab.root / "second", lab.root / "third"]
    lab.homes += others
    for port, home in enumerate(others, 7401):
        join = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
        lab.ebb("up", *join, "--listen", f"127.0.0.1:{port}", home=home)

    def start(homes):
        starts = [subprocess.Popen([EBB, "--home", home, "up"], stdout=subprocess.DEVNULL) for home in homes]
        assert not any(it.wait() for it in starts)
        assert lab.until(lambda: sum(row["ready"] for row in lab.json("get", "controllers")) == 3, 30)

    def read(times, home=None):
        for _ in range(times):
            lab.ebb("endpoint", "db", home=home)

    rows = lambda: sorted(row["at"] for row in lab.json("audit") if row["action"] == "endpoint")
    start([])
    lab.ebb("chaos", "kill", "orchestrator")
    assert lab.until(lambda: not lab.ebb("wait", "db", "--timeout", "20s", home=others[0], check=False).returncode, 30)
    read(1000, others[0])
    for home in others:
        lab.ebb("down", home=home)
    start(lab.homes) if "--control" in sys.argv else lab.ebb("up", "--recover-controllers")
    read(10)
    recent = rows()[-10:]
    start(others)
    time.sleep(3)
    read(15)
    now = rows()
    lost, older = [it for it in recent if it not in now], [it for it in now if it < recent[0]]
    lab.expect(not lost, "the last 25 rows are there")
    lab.figure = f"{len(lost)} of the last 25 rows are gone, and {len(older)} older ones are kept"
