#!/usr/bin/env python3
"""A `replace` is cancelled while the operator hangs, and hosts in every zone save that. Then the store is lost.

The cancel must hold, so the member keeps its volume. With `--control` the orchestrator restarts on its own store.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", mib=8, members=6, coordinators=3, drainRate="500KiB")
    folder = pathlib.Path(lab.get("volumes")["db-2"]["path"])
    lab.ebb("replace", "db", "db-2")
    assert lab.until(lambda: "excluded" in lab.stages()["db-2"], 10)
    time.sleep(1)
    operator = lab.get("pods")["ebb-operator"]["pid"]
    os.kill(operator, signal.SIGSTOP)
    done = lab.ebb("cancel", "db")
    lab.say(f"ebb cancel db: {done.stdout.strip()}; warnings: {done.stderr.strip() or 'none'}")
    lab.ebb("chaos", "kill", "orchestrator")
    os.kill(operator, signal.SIGKILL)
    if not control:
        (lab.home / "orchestrator" / "store.redb").rename(lab.root / "store.redb.aside")
    lab.ebb("up")
    time.sleep(3)
    lab.converges(60, 6)
    lab.expect(folder.exists(), "db-2 keeps its volume")
    lab.figure = f"the ledger has {dict(lab.stages())}"
