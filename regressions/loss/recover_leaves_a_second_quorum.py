#!/usr/bin/env python3
"""The machines of all three coordinators are off, and `ebb recover` starts a new quorum from the log of a former coordinator.
Clients go on writing. Later the three machines come back, while the orchestrator is down for a few seconds. Then their
gateways crash, and their agents restart them.

There must never be a second quorum. So the three must join the new one, every gateway must give the value that was written
after the recovery, and no two INCRs may get the same number. With `--control` two of the three machines stay off.

With `--blip` the orchestrator stays up and no gateway crashes. Instead, once the cluster has converged, two of the new
coordinators are down for 3 s. The cluster must then serve again.

$EBB_OLD has the bug. It gives the three a shard only if all ten members are created at once.
"""

from harness import *

control, blip = "--control" in sys.argv, "--blip" in sys.argv
with Lab() as lab:
    lab.ebb("up", "--hosts", "none")
    boxes = {f"a-0{zone}": zone for zone in "abc"}
    agents = [lab.agent(name, name, zone) for name, zone in boxes.items()]
    lab.until(lambda: len(lab.get("hosts")) == 3, 10)
    # So the three are a replica set, and could serve a shard by themselves.
    if EBB != os.environ.get("EBB_OLD"):
        lab.create(members=3, coordinators=3)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=2,e=2")
    lab.create(members=10)
    # This leaves two former coordinators, which keep their logs.
    lab.create(members=10, coordinators=3)
    lab.url, voters = lab.json("endpoint", "db")["url"], lab.status()["coordinators"]
    assert {lab.members()[voter]["host"] for voter in voters} == set(boxes), (
        "the coordinators are not where they were expected"
    )
    first, last = next(
        shard["slots"] for shard in lab.json("shards", "db") if {r["member"] for r in shard["replicas"]} == set(voters)
    )
    key, counter = [key for n in range(9999) if first <= slot(key := f"k{n}") <= last][:2]
    assert Client(lab.url).call("SET", key, "before") == "OK"
    time.sleep(1)
    urls = lab.json("endpoint", "db", "--all")["urls"]

    for agent in agents:
        lab.ebb("down", home=agent.home)
    time.sleep(6)
    lab.say("\n".join(lab.recover(give_up=voters).stdout.splitlines()[-2:]))
    lab.expect(
        Client(lab.url).insist([("SET", key, "after")], time.monotonic() + 20) == ["OK"],
        f"after the recovery, SET {key} after",
    )
    lab.load(1)

    if not blip:
        lab.ebb("chaos", "kill", "orchestrator")
    back = [lab.agent(name, name, zone) for name, zone in list(boxes.items())[: 1 if control else 3]]
    time.sleep(4)
    lab.ebb("up")
    time.sleep(3)
    if blip:
        if not control:
            lab.converges(10)
        for _ in range(3):
            if lab.status()["safety"] == "safe":
                lab.ebb("chaos", "down", *(two := lab.status()["coordinators"][:2]))
                time.sleep(3)
                lab.ebb("chaos", "revive", *two)
                time.sleep(5)
    else:
        for agent in back:
            lab.ebb("chaos", "kill", f"{agent.home.name}/gateway", home=agent.home)
        time.sleep(2)

    def ask_all(*command):
        replies = [Client(url, 0.5).call(*command) for url in urls]
        return [reply for reply in replies if not isinstance(reply, Refusal)]

    seen, numbers = collections.Counter(ask_all("GET", key)), ask_all("INCR", counter)
    lab.expect(set(seen) == {b"after"}, f"every gateway that answers GET {key} says `after`: {dict(seen)}")
    lab.expect(len(set(numbers)) == len(numbers), f"one INCR at each gateway gives different numbers: {numbers}")
    for name in list(boxes)[1:] * control:
        lab.ebb("forget", name)
    lab.converges(20)
    lab.figure = f"GET {key} gives {dict(seen)}, and INCR gave {numbers}"
