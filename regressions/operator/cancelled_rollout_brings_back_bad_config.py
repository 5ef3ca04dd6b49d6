#!/usr/bin/env python3
"""While a rollout grows `db`, a person applies a config with which no member starts, and Ebb rolls that back. The rollout is then
cancelled.

The cancel must undo the growth alone: the bad config must not return. With `--control` no bad config is applied.
"""

from harness import *

with Lab() as lab:
    old = {"members": 5, "drainRate": "100KiB"}
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=20, **old)
    lab.create("second", **old)
    lab.ebb("scale", "db", "second", "--members", 10, "--at-once", 1)
    lab.until(lambda: len(lab.members()) == 10, 10)
    cache = lambda: lab.get("clusters")["db"]["spec"]["config"]["cacheSize"]
    if "--control" not in sys.argv:
        lab.ebb("apply", "-f", "-", stdin=lab.spec(**{**old, "members": 10, "config": {"cacheSize": "1PiB"}}))
        lab.expect(lab.until(lambda: cache() == "64MiB", 30), "the config is rolled back")
        lab.until(lambda: all(it["up"] for it in lab.members().values()), 20)
    said = lab.ebb("cancel", "rollout-1").stdout
    lab.say(said)
    lab.expect("cacheSize" not in said, "the cancel leaves the config alone")
    lab.converges(40)
    lab.figure = f"the cancel changed the config: {'cacheSize' in said}"
