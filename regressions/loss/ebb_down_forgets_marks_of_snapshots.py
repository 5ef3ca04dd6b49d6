#!/usr/bin/env python3
"""Two storage machines lose their disks, and get their homes back from snapshots of their blocks. No machine reboots.

On each, `ebb down` is first run to stop what was left running. A third machine is stopped for a few seconds meanwhile, and
comes back with its current disk.

An old copy of a disk must be noticed unless its host has rebooted, so the shards of those three must wait for the third, and
every acknowledged write must read back. With `--control`, `ebb down` is run just before the disk goes instead of just after.
"""

from backups import *

control = "--control" in sys.argv
own_mounts()
with Lab() as lab:
    disks = {zone: Image(lab, lab.root / zone) for zone in "ab"}
    lab.ebb("up", "--hosts", "d=1,e=1")
    agents = {zone: lab.agent(zone, zone, zone) for zone in "abc"}
    lab.until(lambda: len(lab.get("hosts")) == 5, 10)
    lab.start(mib=2, members=5)
    pid_of = lambda host: next(
        pod["pid"] for pod in lab.get("pods").values() if (pod["host"], pod["role"]) == (host, "member")
    )
    for zone in "ab":
        disks[zone].snapshot()
    lab.fill(4, "after-backup")
    for writer in lab.writers:
        writer.stop.set()
    time.sleep(0.5)

    for pid in [pid_of(zone) for zone in "abc"]:
        os.kill(pid, signal.SIGSTOP)
    lab.ebb("down", home=agents["c"].home)
    for zone in "ab":
        home = agents[zone].home
        if control:
            lab.ebb("down", home=home)
        disks[zone].detach("--lazy")
        if not control:
            lab.ebb("down", home=home)
        disks[zone].roll_back()
    for zone in "ab":
        lab.agent(zone, zone, zone)
    time.sleep(10)
    lab.show()
    lab.agent("c", "c", "c")
    lab.converges(60, 5)
    lab.show()
    lab.figure = f"`ebb down` was run {'before' if control else 'after'} the disks went"
