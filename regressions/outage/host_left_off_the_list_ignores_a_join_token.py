#!/usr/bin/env python3
"""A host that a conversion's confirmed list didn't name "needs a join token" (docs/upgrades.md).

An installation of 735e710f loses its store. A further machine comes with the old token after the list was shown, and is left out. It must join
once it is given a join token. With `--control` it first comes with that token, after the conversion.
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
    for host in [*HOSTS, "d-1"]:
        shutil.copy(lab.home / "token", machines.add(host))
    for host in HOSTS:
        machines.agent(host, OLD)
    lab.until(lambda: len(lab.get("hosts")) == 3, 20)
    lab.create(members=3, coordinators=3)
    for home in lab.homes:
        lab.ebb("down", home=home, check=False)

    (lab.home / "orchestrator" / "store.redb").unlink()
    harness.EBB, given = EBB, lab.root / "given"
    started = [machines.start(host, "up", "--convert") for host in HOSTS]
    code = re.findall(r"--confirm (\w+)", lab.ebb(*UP, "--convert", check=False).stderr)[0]
    join = ["agent", "--join", URL, "--token-file", given, "--name", "d-1", "--zone", "d"]
    if "--control" not in sys.argv:
        shutil.copy(lab.root / "d-1" / "token", given)
        machines.start("d-1", *join)
        assert lab.until(lambda: "ebb up --convert" in (lab.root / "d-1.log").read_text(), 30)
    lab.ebb(*UP, "--convert", "--confirm", code)
    assert all(it.wait() == 0 for it in started) and "d-1" not in lab.get("hosts")

    lab.ebb("down", home=lab.root / "d-1", check=False)
    given.write_text(lab.ebb("token", "create", "hosts", "--role", "join").stdout)
    machines.start("d-1", *join)
    has_joined = lab.until(lambda: lab.get("hosts").get("d-1", {}).get("ready"), 30)
    lab.expect(has_joined, "the join token lets the machine join")
    lab.figure = f"it is a host: {bool(has_joined)}"
