#!/usr/bin/env python3
"""A shrink is cancelled, and hosts in 3 zones save that, with no warning. Those hosts' agents then stop, and the store goes back to a
copy from before the cancel. Ebb rightly holds the removals. The person adds two controllers, and later the leader restarts.

No volume may go while hosts in 3 zones have yet to rejoin. With `--control` the leader doesn't restart.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=8, members=10)
    store = lab.home / "orchestrator" / "store.redb"
    leavers = lab.scale(8, "--zones", "a=2,b=2,c=2,d=1,e=1", "--drain-rate", "300KiB")
    time.sleep(1)
    folders = [pathlib.Path(lab.get("volumes")[member]["path"]) for member in leavers]
    lab.ebb("chaos", "freeze", "orchestrator")
    shutil.copy(store, lab.root / "backup.redb")
    lab.ebb("chaos", "thaw", "orchestrator")
    agents = {name: host["pid"] for name, host in lab.get("hosts").items()}
    for host in "d-1", "e-1":
        os.kill(agents[host], signal.SIGSTOP)
    done = lab.ebb("cancel", "db")
    lab.say(f"ebb cancel db: {done.stdout.splitlines()[0]}; warnings: {done.stderr.strip() or 'none'}")
    assert "saved" not in done.stderr
    lab.ebb("chaos", "kill", "orchestrator")
    for host, pid in agents.items():
        os.kill(pid, signal.SIGKILL if host in ("d-1", "e-1") else signal.SIGSTOP)
    shutil.copy(lab.root / "backup.redb", store)
    time.sleep(0.5)
    try:
        lab.say(lab.ebb("up", "--controllers", "3", check=False).stdout)
        lab.until(lambda: all("drained" in lab.stages()[member] for member in leavers), 60, 0.5)
        time.sleep(10)
        lab.show()
        lab.expect(all(folder.exists() for folder in folders), "the removals are held at first")
        if not control:
            os.kill(next(it["pid"] for it in lab.get("controllers").values() if it["leader"]), signal.SIGKILL)
        gone = lambda: [folder.name for folder in folders if not folder.exists()]
        lab.until(gone, 20)
        time.sleep(1)
        lab.expect(not gone(), f"the cancel holds, so no volume is destroyed (gone: {gone()})")
        lab.figure = f"{len(gone())} volumes destroyed after an accepted cancel"
    finally:
        for host in "a-1", "b-1", "c-1":
            os.kill(agents[host], signal.SIGCONT)
