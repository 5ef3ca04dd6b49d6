#!/usr/bin/env python3
"""A cluster shrinks to one member a zone, and its leavers are destroyed. Later every volume is put back from a copy, so the
shards wait for `ebb recover`. That happens with the coordinators' logs whole, after a lost store, and with their logs lost.

The command must never ask for a destroyed member, and must bring back every write. With --control nothing leaves.
"""

import re

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", mib=2, members=3 if "--control" in sys.argv else 6, coordinators=3, shards=16)
    leavers = set() if "--control" in sys.argv else set(lab.scale(3))
    lab.converges(40, 3)
    for case in ["logs whole", "store lost", "logs lost"]:
        volumes = {name: pathlib.Path(it["path"]) for name, it in lab.get("volumes").items()}
        lab.ebb("chaos", "down", *volumes)
        for volume in volumes.values():
            shutil.copytree(volume / "data", volume / "copy")
            shutil.rmtree(volume / "data")
            (volume / "copy").rename(volume / "data")
            if case == "logs lost":
                shutil.rmtree(volume / "coordinator")
        if case == "store lost":
            lab.ebb("chaos", "kill", "orchestrator")
            (lab.home / "orchestrator" / "store.redb").unlink()
            lab.ebb("up")
        lab.ebb("chaos", "heal")
        status = lambda: lab.ebb("status", "db", check=False).stdout
        lab.expect(lab.until(lambda: "ebb recover" in status(), 30, 0.5), f"{case}: status names the command")
        lab.show()
        runs = [lab.recovery(*flags, switched_off=True, check=False) for flags in [["--dry-run"], []]]
        said = "".join(it.stdout + it.stderr for it in runs)
        lab.say(runs[1].stdout[-600:] + runs[1].stderr)
        named = leavers & set(re.findall(r"db-\d+", said))
        lab.expect(
            not named and not any(it.returncode for it in runs), f"it goes ahead, and names no leaver {named or ''}"
        )
        lab.converges(30, 3)
    lab.figure = f"it is {lab.status()['state']}"
