#!/usr/bin/env python3
"""The survivors' real disks are too small for a shrink, though volumeSize (left at its default) is not.

The shrink must be refused, or wait. It must not make a healthy cluster refuse writes.
"""

from harness import *

own_mounts()
with Lab() as lab:
    hosts = [f"{zone}-{number}" for zone in "abc" for number in (1, 2)]
    for host in hosts:
        lab.disk(host, 480)
    free = lambda: {host: shutil.disk_usage(lab.home / "hosts" / host / "volumes").free // MIB for host in hosts}
    lab.start("--hosts", "a=2,b=2,c=2", mib=420, members=6, coordinators=3)
    time.sleep(3)
    lab.show()
    lab.expect(not lab.errors(), f"the cluster is healthy before, with MiB free: {free()}")
    asked = lab.ebb("scale", "db", "--members", 3, check=False)
    lab.say(f"ebb scale db --members 3: exit {asked.returncode}\n{asked.stdout}{asked.stderr}")
    time.sleep(25)
    lab.show()
    acked = lab.acked()
    time.sleep(5)
    during, refused = lab.acked() - acked, lab.errors().get("OOM", 0)
    lab.say(f"MiB free: {free()}; ledger: {dict(lab.stages())}")
    lab.expect(not refused, f"no write is refused for space ({refused} were, and {during} passed in the last 5 s)")
    lab.ebb("cancel", "db")
    lab.converges(40)
    time.sleep(10)
    before = lab.errors().get("OOM", 0)
    time.sleep(3)
    lab.show()
    lab.expect(lab.errors().get("OOM", 0) == before, f"after a cancel, writes pass again; MiB free: {free()}")
    lab.figure = f"scale exited {asked.returncode}, {refused} writes refused with OOM in the next 30 s"
