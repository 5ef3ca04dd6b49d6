#!/usr/bin/env python3
"""A member that can't start on its host must be replaced on another host of the zone, so that the cluster converges.

Host b-2 has no port left (as it might have no memory or threads left), and b-1 has plenty. The cluster grows, and one new member is
put on b-2. After `replaceAfter` a member that can run must take its place.

--control gives b-2 enough ports.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    home, ports = lab.root / "b-2", free_ports(10 if "--control" in sys.argv else 2)
    lab.homes.append(home)
    lab.children.append(
        subprocess.Popen(
            [
                EBB,
                "--home",
                home,
                "agent",
                "--join",
                "https://" + (lab.home / "orchestrator" / "address").read_text().strip(),
                "--token-file",
                lab.home / "token",
                "--name",
                "b-2",
                "--zone",
                "b",
                "--ports",
                ports,
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    )
    lab.until(lambda: "b-2" in lab.get("hosts"), 20)
    lab.create(members=10, replaceAfter="5s")
    lab.load(4)
    lab.scale(20)
    lab.converges(45, 20)
    empty = [name for name, row in lab.members().items() if row["up"] and not row["replicas"]]
    lab.figure = f"{len(lab.stages())} members were replaced; {len(empty)} sound new members hold no shard"
