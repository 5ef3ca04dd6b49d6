#!/usr/bin/env python3
"""A cluster is destroyed by mistake and its home is put back from a backup. Later it is destroyed on purpose, and a new one of that name
takes writes. Then the orchestrator's store, and nothing else, goes back to a copy from before the second destruction.

The live cluster must be adopted with no help. With --control the first cluster was never restored.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5)
    store = lab.home / "orchestrator" / "store.redb"

    def destroy():
        folders = [pathlib.Path(volume["path"]) for volume in lab.get("volumes").values()]
        lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
        assert lab.until(lambda: not any(folder.exists() for folder in folders), 10)

    if "--control" not in sys.argv:
        lab.ebb("down")
        shutil.copytree(lab.home, lab.root / "backup", symlinks=True)
        lab.ebb("up")
        destroy()
        lab.ebb("down")
        subprocess.run(["cp", "-a", "--remove-destination", f"{lab.root}/backup/.", lab.home], check=True)
        lab.ebb("up", "--from-copy")
        time.sleep(4)
        if lab.ebb("wait", "db", "--timeout", "8s", check=False).returncode:
            lab.recover()
        lab.ebb("wait", "db", "--timeout", "20s")
    lab.ebb("chaos", "kill", "orchestrator")
    shutil.copy(store, lab.root / "store")
    lab.ebb("up")
    time.sleep(3)
    destroy()
    lab.create(members=5)
    lab.load(1)
    lab.ebb("down")
    shutil.copy(lab.root / "store", store)
    lab.ebb("up")
    time.sleep(5)
    is_up = lab.converges(20)
    lab.figure = "the live cluster is back" if is_up else "the live cluster stays down"
    if not is_up:
        lab.say(lab.ebb("events").stdout[-1500:])
        lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
        lab.until(lambda: lab.ebb("wait", "db", "--timeout", "5s", check=False).returncode == 0, 30)
