#!/usr/bin/env python3
"""A rollout takes `db` from 5 members and 3 coordinators to 10 and 5. Meanwhile a person sets one more key, which is valid for the new
spec: coordinatorZones 5, or with --min minMembers 8, or with --seven 7 coordinators. The rollout is then cancelled.

The cancel must end the rollout, and leave a spec that `apply` takes and that converges. With `--control` the person sets nothing.
"""

from harness import *

key = {"coordinatorZones": 5}
key = (
    {"minMembers": 8}
    if "--min" in sys.argv
    else {"coordinators": 7, "coordinatorZones": 5}
    if "--seven" in sys.argv
    else key
)
with Lab() as lab:
    old = {"members": 5, "coordinators": 3, "drainRate": "100KiB"}
    new = {**old, "members": 10, "coordinators": 5}
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=20, **old)
    lab.create("second", **old)
    lab.ebb("apply", "-f", "-", "--at-once", 1, stdin=lab.spec("db", **new) + "\n---\n" + lab.spec("second", **new))
    lab.until(lambda: len(lab.status()["coordinators"]) == 5, 20)
    if "--control" not in sys.argv:
        lab.ebb("apply", "-f", "-", stdin=lab.spec("db", **{**new, **key}))
    done = lab.ebb("cancel", "rollout-1", check=False)
    lab.say(f"cancel exits {done.returncode} {done.stderr}; the spec is {lab.get('clusters')['db']['spec']}")
    lab.expect(lab.get("rollouts")["rollout-1"]["state"] == "cancelled", "the rollout has ended")
    again = lab.ebb("apply", "-f", "-", "--dry-run", stdin=lab.ebb("get", "clusters", "-o", "yaml").stdout, check=False)
    lab.expect(again.returncode == 0, f"`apply` takes the printed specs {again.stderr}".strip())
    if done.returncode == 0:
        lab.ebb("scale", "db", "--drain-rate", "auto", check=False)
        lab.converges(30)
    lab.figure = f"cancel exits {done.returncode}, apply {again.returncode}"
