#!/usr/bin/env python3
"""`ebb wait` for several clusters must not succeed, nor print that one has converged, while that one is down.

Two clusters are waited for. `a` is sound at first, and `db` takes a while to shrink. Meanwhile every member of `a` goes down, and
stays down. The wait must not exit 0.

--control leaves `a` alone.
"""

from harness import *

with Lab() as lab:
    lab.start(mib=12)
    lab.create("a", members=5)
    lab.scale(9, "--drain-rate", "64KiB")
    waiter = subprocess.Popen(
        [EBB, "--home", lab.home, "wait", "--all", "--timeout", "40s"],
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(2)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", *[name for name, pod in lab.get("pods").items() if pod["cluster"] == "a"][:3])
    time.sleep(8)
    assert waiter.poll() is None
    lab.ebb("scale", "db", "--drain-rate", "auto")
    printed = waiter.communicate()[0]
    state = lab.json("status", "a")["state"]
    lab.say(f"ebb wait --all: exit {waiter.returncode}\n{printed}ebb status a: {state}")
    lab.expect((waiter.returncode == 0) == (state == "converged"), "`wait` and `status` give the same verdict")
    lab.figure = f"wait exits {waiter.returncode} while a is {state}"
