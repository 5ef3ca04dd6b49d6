#!/usr/bin/env python3
"""`ebb up --from-copy` is killed just after its three controllers have stamped their logs anew. The same command must then work,
whether or not the home was stopped in between, and `ebb recover` must bring all data back if it is still needed.

With `--control` it isn't killed.
"""

from backups import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", "--controllers", "3", mib=1, members=3, coordinators=3, shards=4)
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    stamps = lambda: {it.name.split("-")[3] for it in lab.home.glob("**/orchestrator/raft/stamp-*")}
    for is_stopped in True, False:
        lab.ebb("down")
        subprocess.run(["sh", "-ec", "cp -a home moved; rm -r home; mv moved home"], cwd=lab.root, check=True)
        if "--control" not in sys.argv:
            copied = stamps()
            lab.children.append(first := subprocess.Popen([EBB, "--home", lab.home, "up", "--from-copy"]))
            assert lab.until(lambda: not stamps() & copied, 20, 0.002)
            first.kill()
            assert first.wait() == -signal.SIGKILL
        if is_stopped:
            lab.ebb("down")
        if "ebb recover db" in lab.ebb("up", "--from-copy").stderr:
            lab.recover()
        lab.converges(20)
    lab.figure = "the command can be repeated"
