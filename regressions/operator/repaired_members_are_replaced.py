#!/usr/bin/env python3
"""The disks of every host are read-only for longer than `replaceAfter` (10 s here), and are then repaired. All members start again
with all their data.

Members that are up and sound must not be given up as dead. With --control the fault is shorter than `replaceAfter`.
"""

from harness import *

own_mounts()
with Lab() as lab:
    hosts = [f"{zone}-1" for zone in "abcde"]
    for host in hosts:
        lab.disk(host, 400)
    lab.start(
        "--hosts", "a=1,b=1,c=1,d=1,e=1", mib=4, members=10, replaceAfter="10s" if "--control" not in sys.argv else "2m"
    )
    folders = [lab.home / "hosts" / host / "volumes" for host in hosts]
    for folder in folders:
        subprocess.run(["mount", "--bind", "-o", "ro", folder, folder], check=True)
    lab.ebb("chaos", "kill", *[name for name, it in lab.members().items() if it["host"] in hosts])
    time.sleep(30)
    lab.say(f"before the repair, the ledger has {dict(lab.stages())}")
    for folder in folders:
        subprocess.run(["umount", "--lazy", folder], check=True)
    # An agent waits between failed starts. A person would be done once all are up.
    lab.until(lambda: all(it["up"] for it in lab.members().values()), 30, 0.2)
    time.sleep(12)
    lab.converges(40, 10)
    print(lab.ebb("ledger", "db").stdout)
    gone = [name for name, stages in lab.stages().items() if "destroyed" in stages]
    lab.expect(not gone, f"no member that came back is destroyed {gone or ''}".strip())
    lab.figure = f"{len(gone)} of 10 members destroyed after the repair"
