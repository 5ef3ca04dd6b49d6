#!/usr/bin/env python3
"""A spec that `apply` accepts doesn't keep the agents from joining again.

Four clusters, with 3 members each on every host, have 1.5 MB of annotations each, which is well under the 4 MiB that a
file may have. The orchestrator is restarted. Every host must become ready again, if need be once the annotations have been
taken out of the specs, and a member that is deleted must come back. Or `apply` may refuse the spec.

`--control` uses annotations of 1 kB.
"""

from harness import *

CONTROL = "--control" in sys.argv
NAMES = ["db", "second", "third", "fourth"]
SPEC = {"members": 9, "coordinators": 3, "shards": 8}

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    for name in NAMES:
        spec = json.loads(lab.spec(name, **SPEC))
        spec["metadata"]["annotations"] = {"runbook": "x" * (1000 if CONTROL else 1_500_000)}
        if lab.ebb("apply", "-f", "-", stdin=json.dumps(spec), check=False).returncode in (2, 3):
            lab.say("the spec is refused")
            lab.ebb("apply", "-f", "-", stdin=lab.spec(name, **SPEC))
        lab.ebb("wait", name, "--timeout", "40s")
    lab.load(1)

    lab.ebb("chaos", "kill", "orchestrator")
    lab.say("ebb up: " + lab.ebb("up", check=False).stdout.strip().splitlines()[-1])
    time.sleep(8)
    ready = lambda: [name for name, host in lab.get("hosts").items() if host["ready"]]
    lab.expect(lab.until(lambda: len(ready()) == 3, 10), "every host is ready after the orchestrator's restart")
    for name in NAMES:
        lab.ebb("apply", "-f", "-", stdin=lab.spec(name, **SPEC))
    lab.expect(
        lab.until(lambda: len(ready()) == 3, 15), "every host is ready once the annotations are gone from the specs"
    )
    lab.say("the log of a-1 ends: " + (lab.home / "hosts" / "a-1" / "log").read_text().splitlines()[-1])
    lab.ebb("delete", "pods", "db-1")
    lab.converges(15)
    lab.figure = f"{len(ready())} of 3 hosts are ready"
