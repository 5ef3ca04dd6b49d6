#!/usr/bin/env python3
"""Three machines in three zones are off, and an admin gives them up with `ebb forget`. Every pod is deleted. Then the machines
are mended after all, and come back with their disks, which hold the only copies of some shards.

Their members must start again on their own volumes, so that the shards are drained from them and every acknowledged write
reads back. With `--control` no pod is deleted.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.ebb("up", "--hosts", "none")
    everyone = {f"{zone}-{n}": lab.agent(f"{zone}-{n}", f"{zone}-{n}", zone) for zone in "abcde" for n in (1, 2)}
    lab.until(lambda: sum(host["ready"] for host in lab.get("hosts").values()) == 10, 60)
    lab.create(members=10)
    lab.load(2)
    sets = [{replica["member"] for replica in shard["replicas"]} for shard in lab.json("shards", "db")]
    seats = lab.status()["coordinators"]
    trio = min(sets, key=lambda members: len(members.intersection(seats)))
    boxes = {member["host"]: member["zone"] for name, member in lab.members().items() if name in trio}
    agents = [everyone[name] for name in boxes]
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
