#!/usr/bin/env python3
# Expected to fail
"""A host in maintenance stays safe to stop until its `--for` runs out or a person ends that, and `--rolling` takes only batches that the
clusters can spare (docs/cli.md, docs/runbook.md).

Six hosts in three zones. While one person's `maintenance --all --rolling` is at its first host, another takes c-1 for two hours, and is
told that it is safe to stop. She switches it off a minute later, as c-2 reboots, or once the run has ended. Writes must go on, and her
maintenance must stand. A run that waits for her, or stops, is fine. With --control the run leaves out zone c.
"""

from harness import *

# It tells the script of its host, and ends when the script has dealt with that.
PATCH = 'touch "$0/turn.$EBB_HOST"; while [ -e "$0/turn.$EBB_HOST" ]; do sleep 0.1; done'


def refused_writes():
    """Of 20, from 5 s on."""
    time.sleep(5)
    replies = Client(lab.url).insist([("SET", f"probe{n}", n) for n in range(20)], time.monotonic() + 8)
    return sum(reply != "OK" for reply in replies)


with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", mib=2, members=6, coordinators=5, coordinatorZones=3)
    hosts = ["a-1", "a-2", "b-1", "b-2"] if "--control" in sys.argv else ["--all"]
    words = ["maintenance", *hosts, "--rolling", "--reboots", "--", "sh", "-c", PATCH, lab.root]
    lab.children.append(rolling := subprocess.Popen([EBB, "--home", lab.home, *words], env=lab.env))

    turns = lambda: [path.suffix[1:] for path in lab.root.glob("turn.*")]
    while lab.until(lambda: turns() or rolling.poll() is not None, 30) and turns():
        lab.ebb("chaos", "down", host := turns()[0])
        if host == "a-1":
            lab.until(lambda: lab.ebb("maintenance", "c-1", "--for", "2h", check=False).returncode == 0, 10)
            lab.ebb("wait", "--hosts", "c-1", "--timeout", "20s")
            until = lab.get("hosts")["c-1"]["maintenanceUntil"]
            lab.say(f"c-1 is safe to stop, and in maintenance until {until}")
        if host == "c-2":
            break
        lab.ebb("chaos", "revive", host)
        (lab.root / f"turn.{host}").unlink()

    row = lab.get("hosts")["c-1"]
    lab.expect(row["maintenanceUntil"] == until, f"her maintenance stands: until {row['maintenanceUntil']}")
    lab.ebb("chaos", "down", "c-1")
    refused = refused_writes()
    lab.show()
    lab.expect(not refused, "writes go on")
    lab.figure = f"c-1 was in maintenance until {row['maintenanceUntil']}; {refused} of 20 writes failed with it off"
    lab.ebb("chaos", "heal")
    [(lab.root / f"turn.{host}").unlink() for host in turns()]
