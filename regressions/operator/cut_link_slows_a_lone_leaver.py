#!/usr/bin/env python3
"""A planned move copies from the replica that it replaces, "unless that one is slow or failing" (docs/internals/copies.md).

A host is retired, and the link between it and its successor is dead. Every other link works, so each shard has two more sources.
Once the first copies have failed, the rest should come from those. With --control no link is cut. Needs nft.
"""

from harness import *
from machines import CONTROL_IP, Machines

HOSTS = ["a-1", "b-1", "c-1", "d-1", "a-2"]
RULE = (
    f"table ip cut {{\n chain c {{ type filter hook input priority 0; ip saddr 10.9.0.{len(HOSTS) + 1} drop; }}\n}}\n"
)

with Lab() as lab:
    signal.alarm(270)
    machines = Machines(lab)
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    token = lab.ebb("token", "create", "hosts", "--role", "join").stdout
    for host in HOSTS:
        (machines.add(host) / "token").write_text(token)
    for host in HOSTS[:-1]:
        machines.agent(host)
    lab.until(lambda: len(lab.get("hosts")) == len(HOSTS) - 1, 20)
    lab.create(members=4, coordinators=3, shards=128)
    machines.agent("a-2")
    lab.until(lambda: "a-2" in lab.get("hosts"), 20)
    lab.load(256)

    if "--control" not in sys.argv:
        subprocess.run([*machines.entries["a-1"], "nft", "-f", "-"], input=RULE, text=True, check=True)
    lab.ebb("retire", "a-1")
    began = time.monotonic()
    lab.converges(45)
    ended = lab.ebb("wait", "db", "--timeout", "150s", check=False).returncode == 0
    lab.figure = f"the move {'took' if ended else 'had not ended after'} {time.monotonic() - began:.0f} s"
