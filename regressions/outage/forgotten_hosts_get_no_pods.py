#!/usr/bin/env python3
"""Three machines in three zones are off, and an admin gives them up with `ebb forget`. Every pod is deleted. Then the machines
are mended after all, and come back with their disks, which hold the only copies of some shards.

Their members must start again on their own volumes, so that the shards are drained from them and every acknowledged write
reads back. With `--control` no pod is deleted.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=1,c=2,d=1,e=1")
    boxes = {f"{zone}-9": zone for zone in "bde"}
    agents = [lab.agent(name, name, zone) for name, zone in boxes.items()]
    lab.until(lambda: len(lab.get("hosts")) == 10, 10)
    lab.create(members=10)
    lab.load(2)
    trio = {name for name, member in lab.members().items() if member["host"] in boxes}
    assert any({replica["member"] for replica in shard["replicas"]} == trio for shard in lab.json("shards", "db")), (
        "they share no shard"
    )
    for pid in [lab.get("pods")[member]["pid"] for member in trio]:
        os.kill(pid, signal.SIGSTOP)
    for agent in agents:
        lab.ebb("down", home=agent.home)
    lab.until(lambda: not any(lab.get("hosts")[name]["ready"] for name in boxes), 15)
    for name in boxes:
        lab.ebb("forget", name)
    if not control:
        lab.ebb("delete", "pods", "--all")
    time.sleep(2)
    agents = [lab.agent(name, name, zone) for name, zone in boxes.items()]
    lab.expect(
        lab.until(lambda: all("joined as host" in agent.log.read_text() for agent in agents), 10),
        "the three have joined again",
    )
    lab.converges(45, 10)
    shards = lab.status()["shards"]
    lab.figure = f"{shards['writable']} of {shards['total']} shards serve, with every machine up"
