#!/usr/bin/env python3
"""Each coordinator fails one sync of its log, and restarts on a disk that works again. Needs root.

The three coordinators of six members keep their volumes on one ext4. It fails while they record a failover, and
their agents are held until it has recovered. The cluster grows to nine, and clients write. Then comes an orderly
reboot: `ebb down`, unmount, mount, `ebb up`.

No coordinator may find its log damaged then. The cluster must converge with no `ebb recover`, take writes, and
have every acknowledged write.
"""

from disks import *

own_mounts()
with Lab() as lab:
    hosts = ["a-1", "b-1", "c-1"]
    disk = FlakyDisk(lab, hosts)
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=6, coordinators=3, shards=1024, volumeSize="512MiB")
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(300 * 32 / MIB, "before", size=32)
    members, coordinators = lab.members(), lab.status()["coordinators"]
    lab.expect(sorted(members[name]["host"] for name in coordinators) == hosts, "the coordinators are on that disk")
    victim = lab.get("pods")[next(name for name in members if name not in coordinators)]["pid"]
    agents = [host["pid"] for host in lab.get("hosts").values()]
    time.sleep(1)
    try:
        for pid in agents:
            os.kill(pid, signal.SIGSTOP)
        with disk.failing():
            os.kill(victim, signal.SIGKILL)
            time.sleep(1.5)
    finally:
        for pid in agents:
            os.kill(pid, signal.SIGCONT)
    time.sleep(3)
    lab.say(f"restarts: {restarts(lab)}")
    disk.revive()
    lab.converges(20)
    lab.scale(9)
    lab.converges(20, 9)
    lab.expect(not lab.fill(300 * 32 / MIB, "after", size=32, patience=10), "writes pass once the disk has recovered")
    lab.load(0)
    stop_writers(lab)
    complaints = lambda: {name: lab.ebb("logs", name).stdout.count("damaged") for name in coordinators}
    before = complaints()
    disk.reboot()
    lab.say("rebooted")
    lab.converges(25, 9)
    damaged = [name for name, count in complaints().items() if count > before[name]]
    lab.expect(not damaged, f"no coordinator finds its log damaged after an orderly reboot {damaged or ''}".strip())
    refused = lab.fill(300 * 32 / MIB, "rebooted", size=32, patience=5)
    lab.expect(not refused, "writes pass after the reboot")
    lab.figure = f"after a reboot, {len(damaged)} of 3 coordinators' logs damaged and {refused} of 300 writes refused"
