#!/usr/bin/env python3
"""A host that was away during an upgrade from 0.5.0 (EBB_PREVIOUS) fetches the new program when it returns, as a new host does.

docs/upgrades.md: "An upgrade doesn't wait for an absent machine, which fetches the program when it returns. So does a new host
with an earlier release." docs/guarantees.md: the cluster converges once the faults have ended.

After the finalize, and before the host returns, the spec gets `maxP99`. With --token, a token is made for a local gateway instead.

--control does neither.
"""
# Expected to fail: the bug is open.

import harness
from harness import *

HOSTS, OLD = ["a-1", "b-1", "c-1", "d-1", "e-1"], os.environ["EBB_PREVIOUS"]
SPEC = {"members": 4, "coordinators": 3, "shards": 4}


def start_agent(name):
    """The machines still have the old program installed."""
    ours, harness.EBB = harness.EBB, OLD
    agent = lab.agent(name, name, name[0], f"127.0.0.{HOSTS.index(name) + 2}")
    harness.EBB = ours
    return agent


def behind():
    hosts, version = lab.get("hosts"), lab.ebb("--version").stdout.split()[1]
    return [name for name in HOSTS if hosts.get(name, {}).get("version") != version]


with Lab() as lab:
    signal.alarm(270)
    harness.EBB = OLD
    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
    for name in HOSTS[:4]:
        start_agent(name)
    assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == 4, 30)
    lab.create(**SPEC)
    lab.load(1)

    lab.ebb("down", home=lab.root / "d-1")
    assert lab.until(lambda: not lab.get("hosts")["d-1"]["ready"], 30)
    lab.ebb("upgrade", "--to", EBB, "--soak", "1s")
    assert lab.until(lambda: lab.ebb("upgrade", "--finalize", check=False).returncode == 0, 120, 1)
    harness.EBB = EBB
    if "--token" in sys.argv:
        lab.ebb("token", "create", "app", "--role", "gateway", "--cluster", "db", "--user", "default")
    elif "--control" not in sys.argv:
        lab.ebb("apply", "-f", "-", stdin=lab.spec(**SPEC, maxP99="50ms"))

    returned, _new = start_agent("d-1"), start_agent("e-1")
    lab.until(lambda: not behind(), 60, 1)
    log = returned.log.read_text()
    lab.say(lab.ebb("get", "hosts").stdout + "\n".join(log.splitlines()[-2:]))
    lab.expect(not behind(), f"every host runs the new program within a minute {behind() or ''}".strip())
    lab.converges(20)
    lab.figure = f"{len(behind())} hosts are behind, and d-1 has joined {log.count('joined as host')} times"
