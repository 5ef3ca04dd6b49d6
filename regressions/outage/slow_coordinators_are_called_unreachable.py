#!/usr/bin/env python3
"""Every member runs for a tenth of the time, as on a machine that is far short of processors.

The coordinators answer every question, but over a second late. `status` must say that they are slow, and not that the
orchestrator can't reach them. With `--control` the members are left alone.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=4)
    pids = [] if control else [pod["pid"] for pod in lab.get("pods").values() if pod["role"] == "member"]
    stop = threading.Event()

    def starve():
        while not stop.is_set():
            for which, seconds in [(signal.SIGSTOP, 1.8), (signal.SIGCONT, 0.2)]:
                for pid in pids:
                    os.kill(pid, which)
                time.sleep(seconds)

    starver = threading.Thread(target=starve)
    starver.start()
    try:
        states = []
        for _ in range(12):
            states.append(lab.status()["state"])
            time.sleep(1.3)
    finally:
        stop.set()
        starver.join()
    # The first answers can't tell slow coordinators from frozen ones.
    lab.figure = f"{states[2:].count('unreachable')} of {len(states[2:])} answers said unreachable"
    lab.expect("unreachable" not in states[2:], f"slow coordinators are not called unreachable: {states}")
    lab.converges(20)
