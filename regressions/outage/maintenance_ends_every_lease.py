#!/usr/bin/env python3
"""Two zones of five are down, and every shard has been repaired. A person asks to stop one more host, which would leave just half of
the cluster's weight, and stops it if Ebb calls that safe.

Every shard must still take writes a lease later. With --control only one zone is down, and the host must be safe to stop.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=1, members=10, shards=32)
    voters = lab.status()["coordinators"]
    host = next(it["host"] for name, it in lab.members().items() if it["zone"] == "c" and name not in voters)
    lab.ebb("chaos", "down", *(["e"] if control else ["d", "e"]))
    down = [name for name, it in lab.members().items() if it["zone"] in ("e" if control else "de")]
    assert lab.until(lambda: not lab.short_without(down), 60, 1)
    asked = lab.ebb("maintenance", host, "--for", "5m", check=control)
    lab.say(f"exit {asked.returncode} {asked.stderr}")
    if asked.returncode != 3:
        lab.ebb("wait", "--hosts", host, "--timeout", "30s")
        lab.ebb("chaos", "down", host)
        time.sleep(25)
    lab.url = lab.json("endpoint", "db")["url"]
    refused = lab.fill(1, "later", patience=5)
    lab.show()
    lab.ebb("chaos", "heal")
    lab.figure = f"{refused} of 128 writes were refused"
    lab.expect(not refused, "every shard takes writes")
