#!/usr/bin/env python3
"""Every coordinator loses its log, and no data disk is lost. While `ebb recover` runs, the orchestrator and the member that restarts
the quorum are killed: once before the restart, once just after it, and once just after the shards' decision.

Running the command again must bring the cluster back with every acknowledged write. With `--control` nothing is killed.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", mib=2, members=6, coordinators=3, shards=16)
    words = ["recover", "db", "--accept-data-loss", "db", "--give-up", "unknown", "--switched-off"]
    recoveries = lambda: lab.ebb("events", "db").stdout.count("Recovered")
    for steps in range(3):
        members = list(lab.get("volumes"))
        lab.ebb("chaos", "down", *members)
        for volume in lab.get("volumes").values():
            shutil.rmtree(volume["path"] + "/coordinator", ignore_errors=True)
        lab.ebb("chaos", "revive", *members)
        assert lab.until(lambda: "no quorum" in lab.recovery("--dry-run", switched_off=True, check=False).stdout, 30)
        before = recoveries()
        command = subprocess.Popen([EBB, "--home", lab.home, *words], env=lab.env)
        assert lab.until(lambda: recoveries() >= before + steps, 30, 0.01)
        if not control:
            lab.ebb("chaos", "kill", "orchestrator", "db-1")
            lab.ebb("up")
        if command.wait():
            lab.expect(lab.until(lambda: not lab.ebb(*words, check=False).returncode, 30), "it can be run again")
        lab.converges(20, 6)
    lab.figure = f"it is {lab.status()['state']}"
