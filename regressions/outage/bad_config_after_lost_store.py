#!/usr/bin/env python3
"""Every pod is deleted, a config that no member can start with is applied, and the orchestrator's store is lost before the
operator has made new pods.

The config must be rolled back, so that the cluster serves again with nobody's help. With `--control` the store is not lost.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.env["EBB_OPERATOR_TIMEOUT"] = "30s"
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=2, members=5)
    lab.ebb("chaos", "freeze", "operator")
    lab.ebb("delete", "pods", *[name for name, pod in lab.get("pods").items() if pod["role"] == "member"])
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=5, config={"cacheSize": "1PiB"}))
    time.sleep(1)
    lab.ebb("down")
    if not control:
        (lab.home / "orchestrator" / "store.redb").rename(lab.root / "store.redb.aside")
    lab.ebb("up")
    cache = lambda: lab.get("clusters")["db"]["spec"]["config"]["cacheSize"]
    held = lab.until(lambda: cache() != "1PiB" and lab.status()["safety"] == "safe", 40, 0.5)
    lab.show()
    lab.expect(held, "the config is rolled back within 40 s, and the cluster serves")
    lab.figure = f"cacheSize is {cache()}, and the cluster is {lab.status()['state']}"
    lab.create(members=5)
