#!/usr/bin/env python3
"""Report 26 again, with a destination that is reachable and logs well, but can store no copy.

Its data folder is made immutable, so it can write its open log and create no file. That needs root and `chattr`.
"""

from harness import *

with Lab() as lab:
    lab.start(mib=32)
    [leaver] = lab.scale(14, "--dry-run")
    members = lab.members()
    bad = next(
        name
        for name, member in members.items()
        if member["zone"] == members[leaver]["zone"] and name != leaver and not member["coordinator"]
    )
    folder = pathlib.Path(lab.get("volumes")[bad]["path"], "data")
    subprocess.run(["chattr", "+i", folder], check=True)
    try:
        began = time.monotonic()
        lab.scale(14)
        done = lab.until(lambda: leaver not in lab.get("volumes"), 100, 0.5)
        took = time.monotonic() - began
        lab.show()
        failed = [line for line in lab.ebb("logs", bad, "--tail", 100000).stdout.splitlines() if "ended early" in line]
        lab.expect(
            failed,
            f"{bad} failed {len(failed)} copies, and restarted {lab.get('pods')[bad]['restarts']} times: {failed[-1:]}",
        )
        lab.expect(done or bad in lab.complaints(), f"within 100 s the drain ends, or status names {bad}")
        left = len(lab.shards_of(leaver))
    finally:
        subprocess.run(["chattr", "-i", folder])
    lab.converges(30, 14)
    lab.figure = f"{left} shards left on the leaver after {took:.0f} s, {len(failed)} failed copies"
