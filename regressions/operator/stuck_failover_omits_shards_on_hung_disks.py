#!/usr/bin/env python3
"""The disks of two of three coordinators hang, so no failover can be committed, and the shards with replicas there take no writes.

`status` must say that the coordinators are slow to save it (docs/runbook.md), and not that no write waits for such a member.
With `--control` one disk hangs, and the shards fail over.
"""

from disks import *

own_mounts()
with Lab() as lab:
    volumes = lambda host: lab.home / "hosts" / host / "volumes"
    for host in ["a-1", "a-2", "b-1", "b-2", "c-1", "c-2"]:
        lab.mount(volumes(host), "-o", "loop", FlakyDisk.format(lab.root / f"{host}.img", 1024))
    lab.start("--hosts", "a=2,b=2,c=2", mib=1, members=6, coordinators=3, shards=12)
    lab.writers += [Writer(lab.url, f"x{number}") for number in range(16)]
    status, members = lab.status(), lab.members()
    followers = [name for name in status["coordinators"] if name != status["coordinatorHealth"]["leader"]]
    hung = [volumes(members[name]["host"]) for name in followers[: 1 if "--control" in sys.argv else 2]]
    try:
        for path in hung:
            subprocess.run(["fsfreeze", "--freeze", path], check=True)
        time.sleep(25)
        status = lab.status()
        lab.show()
    finally:
        for path in hung:
            subprocess.run(["fsfreeze", "--unfreeze", path])
    stuck, causes = 12 - status["shards"]["writable"], json.dumps(status["blockers"])
    lab.expect(not stuck or "slow to save it" in causes, "`status` says why no failover begins")
    lab.figure = f"after 25 s {stuck} of 12 shards took no writes, and the state was {status['state']}"
    lab.converges(40)
