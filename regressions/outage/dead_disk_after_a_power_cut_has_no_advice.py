#!/usr/bin/env python3
"""After a power cut every machine boots, but one coordinator's volume can't be opened. The cluster rightly waits.

The script does what `status` says: `ebb forget`, `ebb recover` or "Replace this member". That must end the outage.
With --control the whole machine is dead. With --replica the member is no coordinator.
"""

import re

from backups import drop_marks
from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=6, coordinators=3, shards=12)
    url, volumes, voters = lab.json("endpoint", "db")["url"], lab.get("volumes"), lab.status()["coordinators"]
    member = next(name for name in volumes if (name in voters) != ("--replica" in sys.argv))
    writes = [("SET", f"key:{n}", 1) for n in range(200)]
    serves = lambda: set(Client(url, 2).insist(writes, time.monotonic() + 2)) == {"OK"}
    assert lab.until(serves, 10)
    lab.ebb("chaos", "kill", "all")
    drop_marks(lab.home)
    for path in pathlib.Path(volumes[member]["path"]).glob("data/identity*"):
        with path.open("r+b") as file:
            file.write(bytes(64))
    if "--control" in sys.argv:
        lab.ebb("chaos", "down", volumes[member]["host"])
    lab.ebb("up")
    tried = {}

    def obey():
        advice = lab.complaints()
        for hosts in set(re.findall(r"`ebb forget ([^`]+)`", advice)):
            tried[f"forget {hosts}"] = lab.ebb("forget", *hosts.split(), check=False).returncode
        if "Replace this member" in advice and "replace" not in tried:
            tried["replace"] = lab.ebb("replace", "db", member, check=False).returncode
        if "ebb recover" in advice:
            tried["recover"] = lab.recovery(give_up=[member], check=False).returncode
        return serves()

    lab.expect(lab.until(obey, 50, 1), "what `status` advises ends the outage")
    lab.show()
    lab.figure = f"the advised commands and their exit codes: {tried}"
