#!/usr/bin/env python3
"""After a reboot, a cluster whose disks are all back and whole must serve again by itself (promise 5).

Each host's `volumes` is a mount of its own. Everything reboots, and one host's is mounted 2 s after its agent has started.

--control mounts it first. --three has 5 zones, of which three are late. --recover then does as `status` says, and
--restart deletes the pods instead.
"""

from harness import *

own_mounts()
with Lab() as lab:
    zones = "abcde" if "--three" in sys.argv else "abc"
    hosts = [f"{zone}-1" for zone in zones]
    volumes = lambda host: lab.home / "hosts" / host / "volumes"
    attach = lambda host: lab.mount(volumes(host), "--bind", lab.root / host)
    for host in hosts:
        lab.mount(lab.root / host, "-t", "tmpfs", "-o", "mode=700", "tmpfs")
        attach(host)
    lab.start("--hosts", ",".join(f"{zone}=1" for zone in zones), members=2 * len(zones), coordinators=len(zones))
    for verb in ["down", "drop-marks"]:
        lab.ebb("chaos", verb, *zones)
    lab.ebb("down")
    late = [] if "--control" in sys.argv else hosts[:-2]
    for host in late:
        subprocess.run(["umount", volumes(host)], check=True)
        lab.mounts.remove(volumes(host))
    lab.ebb("chaos", "revive", *zones)
    time.sleep(2)
    for host in late:
        attach(host)
    lab.say(f"mounted the disks of {late}")
    if not lab.converges(45):
        lab.say(f"restarts: { {name: pod['restarts'] for name, pod in lab.get('pods').items()} }")
        if "--recover" in sys.argv:
            done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
            lab.say(
                f"ebb recover: exit {done.returncode}: {done.stdout.count('starts again empty')} shards start again empty"
            )
            lab.converges(30)
            lab.say(f"{len(list(lab.root.glob('?-1/*/set-aside/*')))} copies were set aside")
        elif "--restart" in sys.argv:
            lab.ebb("delete", "pods", "--all")
            lab.converges(10)
    lab.figure = f"the cluster is {lab.status()['state']}"
