#!/usr/bin/env python3
"""When a backup falls behind, "after 15 s, `ebb status` warns and gives the cause, and there is an event" (docs/backups.md).

The operator can't reach one member, which serves clients as ever. `backup` is then added to the spec. After 40 s there must be
a time that can be restored, or a warning about the backup. With --control the link is cut only after the first cut.
"""

from harness import *

with Lab() as lab:
    place = f"file://{lab.root}/backups"
    lab.start("--hosts", "a=2,b=2,c=2", mib=1, members=6, coordinators=3)
    victim = next(name for name, member in lab.members().items() if not member["coordinator"])
    if "--control" not in sys.argv:
        lab.ebb("chaos", "partition", "operator", "--from", victim)
        time.sleep(1)
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=6, coordinators=3, backup={"to": place}))
    latest = lambda: (lab.status()["backup"] or {}).get("latest")
    if "--control" in sys.argv:
        assert lab.until(latest, 20)
        lab.ebb("chaos", "partition", "operator", "--from", victim)
    time.sleep(40)
    lab.show()
    waited, warned = lab.ebb("wait", "db", "--timeout", "5s", check=False).returncode, "back" in lab.complaints()
    events = [event["reason"] for event in lab.json("events", "db") if "Backup" in event["reason"]]
    lab.expect(
        warned or latest() and lab.status()["backup"]["lagSeconds"] < 15, "the backup is current, or status warns of it"
    )
    lab.figure = f"its latest time is {latest()}, warned: {warned}, events: {events}, and `wait` exits {waited}"
