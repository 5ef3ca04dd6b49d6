#!/usr/bin/env python3
"""`ebb backup list` shows unbroken spans, within which a cut is taken every 2 s (docs/backups.md).

The operator stands still for 30 s while clients write, and is then let go on. A time near the end of that is restored.
The restore must have the writes up to a few seconds before that time, or warn, as it does outside a span. --control stops nothing.
"""

from restores import *

with Lab() as lab:
    place = f"file://{lab.root}/backups"
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3, backup={"to": place})
    lab.ebb("backup", "create", "db")
    if "--control" not in sys.argv:
        lab.ebb("chaos", "freeze", "operator", "orchestrator")
    time.sleep(3)
    keys = [f"invoice:{n}" for n in range(100)]
    assert set(Client(lab.url, 10).insist([("SET", key, 1) for key in keys], time.monotonic() + 20)) == {"OK"}
    time.sleep(25)
    at = rfc3339(time.time())
    time.sleep(2)
    lab.ebb("chaos", "heal")
    assert lab.until(lambda: unix(lab.json("backup", "list", place)[-1]["latest"]) > unix(at), 40)
    lab.say(f"restoring {at}, from\n{lab.ebb('backup', 'list', place).stdout}")
    done = lab.ebb("restore", "copy", "--from", place, "--at", at, check=False)
    lab.figure = f"restore exits {done.returncode}, and warns: {done.stderr.strip()!r}"
    if not done.returncode:
        lab.ebb("wait", "copy", "--timeout", "40s")
        found = (
            Client(lab.json("endpoint", "copy")["url"], 10)
            .insist([("EXISTS", key) for key in keys], time.monotonic() + 20)
            .count(1)
        )
        lab.expect(
            found == len(keys) or "warning" in done.stderr, "it has the keys from 25 s before that time, or warns"
        )
        lab.figure += f"; it has {found} of {len(keys)} keys"
