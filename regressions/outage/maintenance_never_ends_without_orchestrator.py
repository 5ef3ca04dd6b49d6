#!/usr/bin/env python3
"""A host gets 5 s of maintenance, and the orchestrator is then lost. Long after the 5 s, the host dies.

The database repairs itself without the orchestrator, and maintenance holds rebuilds back only for its time. So 50 s
later every shard must have 3 full copies. A low `drainRate` keeps the look at the end from hiding a late repair.
With `--control` there is no maintenance.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=8, members=10, drainRate="64KiB")
    operator = lab.get("pods")["ebb-operator"]["host"]
    victim = next(it for it in lab.members().values() if not it["coordinator"] and it["host"] != operator)
    if not control:
        lab.ebb("maintenance", victim["host"], "--for", "5s")
    time.sleep(1)
    lab.ebb("chaos", "kill", "orchestrator")
    time.sleep(10)
    lab.ebb("chaos", "down", victim["host"])
    time.sleep(50)
    lab.ebb("up", check=False)
    lab.until(lambda: lab.status()["shards"]["writable"], 10)
    lab.show()
    short = lab.short_without({victim["name"]})
    lab.expect(not short, f"every shard has 3 full copies ({len(short)} don't)")
    lab.figure = f"{len(short)} shards short of a copy 50 s after {victim['host']} died"
