#!/usr/bin/env python3
"""A rollout is to shrink three clusters, with `--drain-rate auto`. While two of them wait for their turn, a person
caps the drain rate of `db`, and asks that `kept` stay at its present size.

docs/rollouts.md: "If you change a waiting cluster yourself, your request stands." So `db` must still have the cap
when the rollout has ended, and `kept` its 7 members. With `--control` the same requests come after the rollout.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=7)
    lab.create("first", members=7)
    lab.create("kept", members=7)

    def ask():
        lab.say(lab.ebb("scale", "db", "--drain-rate", "5MiB").stdout.strip())
        lab.say(lab.ebb("scale", "kept", "--members", 7).stdout.strip())

    lab.ebb("scale", "first", "db", "kept", "--members", 5, "--drain-rate", "auto", "--at-once", 1, "--soak", "4s")
    stages = lambda: {it["name"]: it["stage"] for it in lab.get("rollouts")["rollout-1"]["clusters"]}
    if not control:
        ask()
        lab.expect((stages()["db"], stages()["kept"]) == ("waiting", "waiting"), "both were still waiting")
    lab.ebb("wait", "--all", "--timeout", "60s")
    if control:
        ask()
    specs = {name: it["spec"] for name, it in lab.get("clusters").items()}
    rate, members = specs["db"]["drainRate"], specs["kept"]["members"]
    lab.expect(rate == "5MiB", f"the later cap on `db` stands (drainRate is {rate})")
    lab.expect(members == 7, f"the later size of `kept` stands (it has {members} members)")
    lab.figure = f"drainRate {rate}, {members} members"
