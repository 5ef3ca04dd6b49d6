#!/usr/bin/env python3
"""A dry run answers within about a second, and changes nothing, at any size that a spec may have.

`ebb scale --all --members 10000 --dry-run` is run on two clusters of 5. It must answer within 5 s, no host may be marked
as not ready, and the operator must keep its process. `--control` asks for 100 members.
"""

from harness import *

MEMBERS = 100 if "--control" in sys.argv else 10000

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5)
    lab.create("other", members=5)
    # The last event of a creation comes up to a second after `wait` returns.
    settled = "other is converged, and its safety is safe"
    assert lab.until(lambda: any(event["message"] == settled for event in lab.json("events")), 10)
    operator, known = lab.get("pods")["ebb-operator"]["pid"], len(lab.json("events"))
    began = time.monotonic()
    done = lab.ebb("scale", "--all", "--members", MEMBERS, "--dry-run", check=False)
    took = time.monotonic() - began
    time.sleep(3)
    events = collections.Counter(event["reason"] for event in lab.json("events")[known:])
    lab.expect(took < 5, f"the dry run answers within 5 s (exit {done.returncode} {done.stderr[:80]!r})")
    lab.expect(not events, f"it causes no event {dict(events) or ''}")
    lab.expect(lab.get("pods")["ebb-operator"]["pid"] == operator, "the operator keeps its process")
    lab.figure = f"the dry run took {took:.1f} s, and caused {sum(events.values())} events"
