#!/usr/bin/env python3
"""A host dies and is forgotten, and its member leaves through the ledger. Later the coordinators' logs are lost.

`ebb forget` gets a person past `recover`'s refusal, so the command must not wait for that member. With `--control` no host dies.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=1, members=10, coordinators=3)
    host = [member["host"] for member in lab.members().values() if not member["coordinator"]][-1]
    if "--control" not in sys.argv:
        lab.stop_unnoticed(host)
        time.sleep(6)
        lab.ebb("forget", host)
        lab.converges(30, 10)
    voters = lab.status()["coordinators"]
    lab.ebb("chaos", "down", *voters)
    for voter in voters:
        shutil.rmtree(lab.get("volumes")[voter]["path"] + "/coordinator")
    lab.ebb("chaos", "revive", *voters)
    time.sleep(3)
    done = lab.recovery(check=False)
    if not lab.expect(done.returncode == 0, f"`recover` goes on {done.stderr.strip()}"):
        lab.say("`ebb forget`: " + lab.ebb("forget", host, check=False).stderr)
        lab.recover(give_up=[member for member, stages in lab.stages().items() if "destroyed" in stages])
    lab.converges(20)
    lab.figure = f"`recover` exits {done.returncode}"
