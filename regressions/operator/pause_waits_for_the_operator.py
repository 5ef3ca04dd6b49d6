#!/usr/bin/env python3
"""A shrink is paused while the operator hangs.

`ebb pause` says that the cluster is paused, and in a pause no move advances. So either no more than a moment's worth
of data moves in the next 15 s, or the command says that the pause has not reached the database.
With `--control` the operator runs.
"""

from harness import *

with Lab() as lab:
    lab.env["EBB_OPERATOR_TIMEOUT"] = "30s"
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=32, members=10)
    lab.scale(5, "--drain-rate", "400KiB")
    moved = lambda: lab.status()["drain"]["bytesMoved"]
    lab.until(moved, 10)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "freeze", "operator")
    done = lab.ebb("pause", "db", check=False)
    lab.say(f"pause exits {done.returncode}: {done.stdout}{done.stderr}")
    time.sleep(2)
    before = moved()
    time.sleep(15)
    more = (moved() - before) / MIB
    lab.show()
    lab.expect(more < 1 or done.returncode or done.stderr, f"no data moves in the pause ({more:.1f} MiB did)")
    lab.figure = f"{more:.1f} MiB moved in the pause"
    lab.ebb("chaos", "heal")
