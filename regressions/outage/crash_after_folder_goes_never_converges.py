#!/usr/bin/env python3
"""A cluster shrinks from 15 members to 5, and the orchestrator is killed as the leavers' folders go. `ebb up` starts it again, on
its own store. The instant is narrow, so this is tried up to 12 times.

The shrink must converge. With `--control` the orchestrator is killed 2 s after the folders went.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start(mib=1, shards=16)
    lab.figure = "every shrink converged"
    for attempt in range(1, 13):
        volumes, pid = lab.get("volumes"), int((lab.home / "orchestrator.pid").read_text())
        lab.ebb("pause", "db")
        folders = [volumes[member]["path"] for member in lab.scale(5)]
        resume = subprocess.Popen([EBB, "--home", lab.home, "resume", "db"], stdout=subprocess.DEVNULL)
        is_gone = lambda folder: not os.path.exists(folder) and not os.path.exists(folder + ".aside")
        lab.until(lambda: sum(map(is_gone, folders)) > attempt % 5 * 2, 30, 0.0001)
        time.sleep(2 if control else 0)
        os.kill(pid, signal.SIGKILL)
        resume.wait()
        time.sleep(0.1)
        lab.ebb("up")
        if not lab.converges(30, 5):
            lab.figure = f"shrink {attempt} waits on {lab.status()['waitingOn']}, with {sum(map(os.path.exists, folders))} such folders on disk"
            break
        lab.scale(15)
        lab.converges(30, 15)
