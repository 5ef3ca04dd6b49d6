#!/usr/bin/env python3
"""A cluster gets `deletionProtection` while two of five zones are down. Then the store and an empty keeper's records are put back from a
backup, and the two zones return as the other two that saved the request go down.

The request exited 0, so the cluster must not be destroyed. With `--control` only the store is put back.
"""

from harness import *

with Lab() as lab:
    spec = {"members": 4, "coordinators": 3, "zones": dict.fromkeys("abde", 1)}
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, **spec)
    files = [lab.home / "orchestrator" / "store.redb"]
    if "--control" not in sys.argv:
        files += lab.home.glob("hosts/c-1/records.*")
    lab.ebb("chaos", "freeze", "orchestrator")
    backup = {file: file.read_bytes() for file in files}
    lab.ebb("chaos", "thaw", "orchestrator")
    lab.ebb("chaos", "down", *"de")
    lab.ebb("apply", "-f", "-", stdin=lab.spec(**spec, deletionProtection=True))
    lab.ebb("chaos", "down", *"abc")
    lab.ebb("chaos", "kill", "orchestrator")
    for file, contents in backup.items():
        file.write_bytes(contents)
    lab.ebb("up")
    lab.ebb("chaos", "revive", *"cde")
    time.sleep(7)
    done = lab.ebb("delete", "cluster", "db", "--destroy-data", "db", check=False)
    lab.figure = f"the destruction exited {done.returncode}"
    lab.expect(done.returncode == 3, f"it is refused: {done.stderr}")
    lab.ebb("chaos", "heal")
    is_protected = lambda: any(it["spec"].get("deletionProtection") for it in lab.get("clusters").values())
    if lab.expect(lab.until(is_protected, 10), "the protection stands"):
        lab.converges(30, 4)
