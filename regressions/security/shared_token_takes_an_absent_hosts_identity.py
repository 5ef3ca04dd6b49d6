#!/usr/bin/env python3
"""An installation comes from 735e710f (EBB_SHARED_TOKEN) by the changelog's steps. A machine that was handed back still has the old token, and
joins under the name of a spare host that is switched off. The admin then revokes `shared`.

That token adds no machine, so this one must be no host. With `--control` it joins under a name of its own.
"""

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

    harness.EBB = EBB
    machines.convert(HOSTS, *UP)
    lab.converges(60)
    name = "d-2" if "--control" in sys.argv else "d-1"
    machines.start(
        "gone", "agent", "--join", URL, "--token-file", lab.root / "gone" / "token", "--name", name, "--zone", "d"
    )
    time.sleep(10)
    lab.ebb("token", "revoke", "shared")
    time.sleep(7)
    access = json.loads((lab.home / "endpoint" / "served.json").read_text())["clusters"]["db"]["access"]
    key = (access.get("peerKey") or access["peer_key"]).encode()
    is_host = bool(lab.get("hosts").get(name, {}).get("ready"))
    has_key = any(key in it.read_bytes() for it in (lab.root / "gone").rglob("*.json"))
    lab.expect(not is_host and not has_key, "the machine is no host, and has no cluster's key")
    lab.figure = f"it is a host: {is_host}, and has the key of db: {has_key}"
