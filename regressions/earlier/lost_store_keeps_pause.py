#!/usr/bin/env python3
"""The orchestrator's store is lost while two shrinks from 10 to 5 are paused: one before it began, one in mid-drain.

As the runbook says, the store is moved aside and `ebb up` is run.

Both clusters must be adopted, and no volume may be destroyed in the next 30 s, since nobody has resumed them.
Once somebody resumes them and asks again, both shrinks must finish.
"""

from harness import *

with Lab() as lab:
    names = ["db", "staged"]
    lab.start(mib=48, members=10)
    lab.create("staged", members=10)
    lab.ebb("pause", "staged")
    lab.ebb("scale", "staged", "--members", 5)
    lab.scale(5, "--drain-rate", "1MiB")
    lab.until(lambda: lab.status()["drain"]["bytesMoved"], 10)
    lab.ebb("pause", "db")
    time.sleep(3)
    folders = {name: pathlib.Path(volume["path"]) for name, volume in lab.get("volumes").items()}
    lab.expect(len(folders) == 20, "the pauses hold all 20 volumes")
    lab.ebb("chaos", "kill", "orchestrator")
    (lab.home / "orchestrator" / "store.redb").rename(lab.root / "store.redb.aside")
    lab.ebb("up")
    lab.expect(lab.until(lambda: set(lab.get("clusters")) == set(names), 15), "both clusters are adopted")
    time.sleep(30)
    lab.say("ebb status\n" + lab.ebb("status").stdout)
    gone = [name for name, folder in folders.items() if not folder.exists()]
    lab.expect(not gone, f"no volume is destroyed before somebody resumes {gone or ''}".strip())
    for name in names:
        lab.ebb("resume", name, check=False)
        lab.ebb("scale", name, "--members", 5, "--drain-rate", "auto")
    lab.expect(
        lab.ebb("wait", "staged", "--timeout", "20s", check=False).returncode == 0, "`staged` converges once resumed"
    )
    lab.converges(20, 10)
    lab.figure = f"{len(gone)} volumes of paused shrinks destroyed within 30 s of the store's loss"
