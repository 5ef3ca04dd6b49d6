#!/usr/bin/env python3
"""The homes of a stopped installation are copied with hard links (`cp -al`), and tried in the manual's order. The trial ends with
the deletion of its cluster. Production then starts again.

"Ebb notices files that were copied or put back, by any tool", and "trying a copy does its stopped original no harm" (docs/adoption.md).
With `--control` the copies are made with `cp -a`. With AGENT_FIRST=1 only the control machine's home has hard links, and its agent starts
before `ebb up --from-copy`.
"""

from harness import *

HOMES = {"a": "home", "b": "b", "c": "c"}
IS_AGENT_FIRST = bool(os.environ.get("AGENT_FIRST"))


def start(suffix, *flags):
    lab.home = lab.root / f"home{suffix}"
    lab.homes.append(lab.home)
    early = "a" if suffix and IS_AGENT_FIRST else ""
    agents = [lab.agent(HOMES[zone] + suffix, zone, zone) for zone in early]
    time.sleep(2)
    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400", *flags)
    agents += [lab.agent(HOMES[zone] + suffix, zone, zone) for zone in "abc" if zone != early]
    time.sleep(3)
    assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == 3, 20)
    return agents


def stop(agents):
    for agent in agents:
        agent.terminate()
        agent.wait()
    for agent in agents:
        lab.ebb("down", home=agent.home)


def call(*command):
    return Client(lab.json("endpoint", "db")["url"]).insist([command], time.monotonic() + 15)[0]


def originals():
    paths = [path for home in HOMES.values() for path in (lab.root / home).rglob("*") if path.is_file()]
    return {(str(path.relative_to(lab.root)), hashlib.sha256(path.read_bytes()).digest()) for path in paths}


with Lab() as lab:
    agents = start("")
    lab.create(members=3, coordinators=3)
    assert call("SET", "balance", "real") == "OK"
    stop(agents)
    before = originals()
    for name in HOMES.values():
        links = "--control" not in sys.argv and (name == "home" or not IS_AGENT_FIRST)
        subprocess.run(["cp", "-al" if links else "-a", lab.root / name, lab.root / f"{name}-copy"], check=True)

    agents = start("-copy", "--from-copy")
    assert lab.until(lambda: lab.recovery(switched_off=True, check=False).returncode == 0, 40, 1)
    assert call("SET", "balance", "drill") == "OK"
    lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
    time.sleep(3)
    stop(agents)
    lab.say(f"production's files that changed: {sorted(path for path, _ in before - originals())}")

    start("")
    time.sleep(5)
    lab.figure = f"production has the clusters {list(lab.get('clusters'))}"
    lab.expect("db" in lab.get("clusters") and call("GET", "balance") == b"real", "production serves its key")
