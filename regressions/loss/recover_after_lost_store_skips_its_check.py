#!/usr/bin/env python3
"""The hosts of all the coordinators are off for a while, with their disks intact, and the orchestrator's store is lost.

With no coordinator's log on a running member, `ebb recover` must be refused until most of the last known coordinators have
answered or been forgotten. The hosts then come back, and every acknowledged write must read back. With `--control` the store
is not lost.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=10)
    for writer in lab.writers:
        writer.stop.set()
    hosts = [lab.members()[voter]["host"] for voter in lab.status()["coordinators"]]
    lab.ebb("chaos", "down", *hosts)
    lab.ebb("chaos", "kill", "orchestrator")
    if not control:
        (lab.home / "orchestrator" / "store.redb").rename(lab.root / "store.redb.aside")
    lab.ebb("up")
    time.sleep(7)
    lab.say("the dry run: " + (done := lab.ebb("recover", "db", "--dry-run", check=False)).stdout + done.stderr)
    done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
    emptied = done.stdout.count("starts again empty")
    lab.expect(
        done.returncode == 3,
        f"`recover` is refused (exit {done.returncode}, {emptied} shards emptied) {done.stderr.strip()}",
    )
    lab.ebb("chaos", "revive", *hosts)
    time.sleep(5)
    lab.converges(40, 10)
    destroyed = sorted(member for member, stages in lab.stages().items() if "destroyed" in stages)
    lab.expect(not destroyed, f"the volumes that came back are kept (destroyed: {destroyed})")
    lab.figure = (
        f"`recover` exits {done.returncode}, and {len(destroyed)} volumes were destroyed as their hosts came back"
    )
