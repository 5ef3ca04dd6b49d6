#!/usr/bin/env python3
"""The token `shared` adds no machine (docs/security.md).

An installation comes from 735e710f (EBB_SHARED_TOKEN) by the changelog's steps, and its store is lost just before. A machine that was handed
back still has the old token, and joins under a new name. The admin then revokes `shared`. With `--control` the store stays.
"""

import re

import harness
from harness import *
from machines import CONTROL_IP, Machines

OLD, HOSTS, URL = os.path.abspath(os.environ["EBB_SHARED_TOKEN"]), ["a-1", "b-1", "c-1"], f"https://{CONTROL_IP}:7400"
UP = ["up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400"]

with Lab() as lab:
    machines, harness.EBB = Machines(lab), OLD
    lab.ebb(*UP)
    for host in [*HOSTS, "d-1", "gone"]:
        shutil.copy(lab.home / "token", machines.add(host))
    for host in [*HOSTS, "d-1"]:
        machines.agent(host, OLD)
    lab.until(lambda: len(lab.get("hosts")) == 4, 20)
    lab.create(members=3, coordinators=3, zones={"a": 1, "b": 1, "c": 1})
    for home in lab.homes:
        lab.ebb("down", home=home, check=False)

    if "--control" not in sys.argv:
        (lab.home / "orchestrator" / "store.redb").unlink()
    harness.EBB = EBB
    started = [machines.start(host, "up", "--convert") for host in HOSTS]
    done, name = lab.ebb(*UP, "--convert", check=False), "d-2"
    token = lab.root / "gone" / "token"
    machines.start("gone", "agent", "--join", URL, "--token-file", token, "--name", name, "--zone", "d")
    time.sleep(5)
    for _ in range(3):
        if done.returncode:
            lab.say(done.stderr.splitlines()[-1])
            done = lab.ebb(*UP, "--convert", "--confirm", re.findall(r"--confirm (\w+)", done.stderr)[0], check=False)
    assert not done.returncode, done.stderr
    assert all(it.wait() == 0 for it in started)
    for host in HOSTS:
        lab.ebb("down", home=lab.root / host)
        machines.agent(host)
    lab.converges(60)
    time.sleep(10)
    lab.ebb("token", "revoke", "shared")
    time.sleep(7)
    access = json.loads((lab.home / "endpoint" / "served.json").read_text())["clusters"]["db"]["access"]
    key = (access.get("peerKey") or access["peer_key"]).encode()
    is_host = bool(lab.get("hosts").get(name, {}).get("ready"))
    has_key = any(key in it.read_bytes() for it in (lab.root / "gone").rglob("*.json"))
    lab.expect(not is_host and not has_key, "the machine is no host, and has no cluster's key")
    lab.figure = f"it is a host: {is_host}, and has the key of db: {has_key}"
