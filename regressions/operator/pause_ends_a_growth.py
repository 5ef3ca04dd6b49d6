#!/usr/bin/env python3
"""A growth from 5 to 10 members is paused while the new members are being filled, and then cancelled.

The runbook says to hold a running change with `ebb pause`, and to undo it with `ebb cancel`.

A pause must not end the change: `ebb wait` must not say that it has converged while the new members lack
their share, and `ebb cancel` must bring back the spec with 5 members. With `--control` there is no pause.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=40, members=5, drainRate="100KiB")
    old = set(lab.members())
    lab.scale(10)
    lab.until(lambda: sum(it["up"] for it in lab.members().values()) == 10 and lab.status()["drain"]["bytesMoved"], 20)
    if not control:
        lab.ebb("pause", "db")
    waited = lab.ebb("wait", "db", "--timeout", "4s", check=False)
    new = {name: it["replicas"] for name, it in lab.members().items() if name not in old}
    lab.say(f"replicas on the new members: {new}; wait exits {waited.returncode}: {waited.stdout.strip()}")
    lab.expect(waited.returncode != 0, "`wait` doesn't call the growth converged")
    lab.say("cancel: " + lab.ebb("cancel", "db").stdout.strip())
    lab.ebb("resume", "db")
    members = lab.get("clusters")["db"]["spec"]["members"]
    lab.expect(members == 5, f"the cancel brings back the spec with 5 members (it has {members})")
    lab.figure = f"{members} members in the spec after the cancel"
