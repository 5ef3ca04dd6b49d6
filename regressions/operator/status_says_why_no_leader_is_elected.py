#!/usr/bin/env python3
"""Two zones lose their disks, and the host of one other coordinator reboots, so no leader can ever be elected.

Every call of `status` must then say that the database is down, and name `ebb recover`. So must every call after the store
and the other coordinators' logs are lost too, and every member has restarted. With --control most coordinators are only
stopped, and no call may name it.
"""

import shutil

from harness import *

control = "--control" in sys.argv


def verdict() -> tuple[str, bool]:
    status = lab.status()
    return status["state"], "ebb recover" in json.dumps(status)


def stays_true(when: str) -> None:
    lab.until(lambda: verdict() == ("down", not control), 15, 0.5)
    verdicts = collections.Counter()
    for pause in [0, 0, 0.2, 0.5, 1, 0, 7, 0, 2, 0]:
        time.sleep(pause)
        verdicts[verdict()] += 1
    lab.show()
    lab.expect(list(verdicts) == [("down", not control)], f"{when}, every call gives the true verdict: {verdicts}")


with Lab() as lab:
    lab.ebb("up")
    lab.create(members=15)
    time.sleep(2)
    members, voters = lab.members(), lab.status()["coordinators"]
    voter = next(name for name in voters if members[name]["zone"] == "a")
    lab.ebb("chaos", "down", "b", "d", voter)
    if not control:
        lab.ebb("chaos", "wipe", "b", "d")
        lab.ebb("chaos", "drop-marks", voter)
        lab.ebb("chaos", "heal")
    stays_true("with three coordinators out")
    if not control:
        volumes = lab.get("volumes")
        lab.ebb("down")
        for name in voters:
            shutil.rmtree(pathlib.Path(volumes[name]["path"]) / "coordinator", ignore_errors=True)
        (lab.home / "orchestrator" / "store.redb").unlink()
        lab.ebb("up")
        stays_true("without the store or any log")
