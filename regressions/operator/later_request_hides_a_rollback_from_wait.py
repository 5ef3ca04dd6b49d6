#!/usr/bin/env python3
# Expected to fail
"""If a config is rolled back, `ebb wait` exits 1 with the reason (docs/spec.md, docs/cli.md).

One file asks for a shrink, and for a cacheSize that no member can start with. Its author runs `ebb wait`. After the rollback, while the drain
goes on, someone else retires a host. That `wait` must not succeed. With --control nobody else acts.
"""

from harness import *

SPEC = {"coordinators": 3, "drainRate": "512KiB"}

with Lab() as lab:
    lab.start("--hosts", "a=3,b=3,c=3", mib=24, members=6, **SPEC)
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=5, config={"cacheSize": "900TiB"}, **SPEC))
    words = [EBB, "--home", lab.home, "wait", "db", "--timeout", "110s"]
    lab.children.append(wait := subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True))
    assert lab.until(lambda: lab.status()["state"] == "rolledBack", 30)
    if "--control" not in sys.argv:
        lab.ebb("retire", "a-2")
    lab.say(f"ebb wait says: {wait.communicate()[0]}")
    size = lab.get("clusters")["db"]["spec"]["config"]["cacheSize"]
    lab.expect(wait.returncode == 1, "the wait that began with the apply exits 1")
    lab.figure = f"`ebb wait` exited {wait.returncode}, and cacheSize is {size}"
