#!/usr/bin/env python3
"""A cluster is destroyed, and the orchestrator's store is then put back to a copy from before that. Later a person applies a spec of that name.

The hosts know that the cluster was destroyed. So no folder of it may be made again, and the spec must give a cluster that
runs, or be refused with the reason. With `--control` the store is not put back.
"""

from harness import *

with Lab() as lab:
    store, folders = lab.home / "orchestrator" / "store.redb", lambda: list(lab.home.glob("hosts/*/volumes/db-*"))
    spec = {"members": 3, "coordinators": 3, "shards": 4}
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(**spec)
    lab.ebb("chaos", "kill", "orchestrator")
    backup = store.read_bytes()
    lab.ebb("up")
    destroy = lambda: lab.ebb("delete", "cluster", "db", "--destroy-data", "db", check=False).returncode == 0
    assert lab.until(destroy, 10) and lab.until(lambda: not folders(), 20)
    lab.ebb("chaos", "kill", "orchestrator")
    if "--control" not in sys.argv:
        store.write_bytes(backup)
    lab.ebb("up")
    time.sleep(6)
    lab.say(f"`ebb get clusters` lists {list(lab.get('clusters'))}")
    lab.expect(not folders(), f"no folder of the destroyed cluster is made again (there are {len(folders())})")
    done = lab.ebb("apply", "-f", "-", stdin=lab.spec(**spec), check=False)
    lab.say(f"apply exits {done.returncode}: {done.stdout}{done.stderr}")
    held = done.returncode == 3 or lab.converges(30)
    lab.figure = "the spec ran or was refused" if held else "the spec was accepted, and the database stays down"
