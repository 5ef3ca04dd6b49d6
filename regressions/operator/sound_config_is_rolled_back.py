#!/usr/bin/env python3
# Expected to fail
"""A change of `logLevel` has converged. Later something else gets two hosts' members killed every 1.5 s, as a job that runs those
machines out of memory would. It ends after 4 kills on one, and 10 on the other. The killer never looks at the config.

The cluster must end with the config that was asked for. With --control it ends after 10 kills on both.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5)
    lab.create(members=5, config={"logLevel": "warn"})
    time.sleep(20)
    began = time.monotonic()
    for tick in range(10):
        time.sleep(max(0, began + 1.5 * tick - time.monotonic()))
        for name in ["db-2", "db-3"] if tick < 4 or "--control" in sys.argv else ["db-3"]:
            lab.ebb("chaos", "kill", name, check=False)
    done = lab.ebb("wait", "db", "--timeout", "60s", check=False)
    lab.say(done.stderr[-400:])
    level = lab.get("clusters")["db"]["spec"]["config"]["logLevel"]
    lab.figure = f"logLevel is {level}, and `ebb wait` exits {done.returncode}"
    lab.expect(level == "warn", "the spec keeps the config that was asked for")
