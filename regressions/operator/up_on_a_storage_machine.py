#!/usr/bin/env python3
"""`ebb up` in the home of a storage machine must not start a second orchestrator over that machine's volumes.

A storage machine, set up with `ebb agent --join`, has stopped. `ebb status` says `try: ebb up`, and so does `ebb status`
on that machine. Whoever follows that advice there must get a refusal, or the machine's own agent. The volumes must not be
adopted by another orchestrator, whose operator then gives orders to the live cluster.

--control starts `ebb agent` again instead.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "none")
    names = [f"{zone}-{number}" for zone in "abcde" for number in (1, 2)]
    agents = {name: lab.agent(name, name, name[0], f"127.0.1.{index + 1}") for index, name in enumerate(names)}
    lab.until(lambda: sum(host["ready"] for host in lab.json("get", "hosts")) == len(names), 20)
    lab.create(members=10)
    lab.load(4)

    machine = agents["b-1"].home
    lab.ebb("down", home=machine)
    lab.until(lambda: "ebb up" in lab.complaints(), 20)
    lab.show()
    lab.say("on b-1: " + lab.ebb("status", "db", home=machine, check=False).stderr.strip())
    if "--control" in sys.argv:
        lab.agent("b-1", "b-1", "b", "127.0.1.3")
    else:
        done = lab.ebb("up", home=machine, check=False)
        lab.say(f"on b-1: ebb up exits {done.returncode}: {done.stdout}{done.stderr}")
    time.sleep(5)

    address = machine / "orchestrator" / "address"
    other = lab.ebb("status", "db", "-o", "json", home=machine, check=False)
    is_adopted = address.exists() and other.returncode == 0
    lab.expect(not is_adopted, "no second orchestrator has adopted the cluster")
    if is_adopted:
        lab.say("on b-1:\n" + lab.ebb("status", "db", home=machine).stdout.split("\n\n")[0])
        # Its status says `try: ebb apply -f FILE`. The file is the one that the cluster was created with.
        lab.ebb("apply", "-f", "-", home=machine, stdin=lab.spec(members=10))
    lab.scale(8)
    converged = lab.ebb("wait", "db", "--timeout", "30s", check=False).returncode == 0
    if not converged:
        lab.show()
    own = set(lab.get("volumes"))
    foreign = {one["member"] for shard in lab.json("shards", "db") for one in shard["replicas"]} - own
    lab.expect(
        not foreign, f"no shard is placed on a member that the real orchestrator doesn't know {sorted(foreign) or ''}"
    )
    if "--control" in sys.argv or is_adopted:
        lab.expect(converged, "a shrink by the real orchestrator converges")
    lab.figure = f"second orchestrator: {is_adopted}; foreign members with replicas: {len(foreign)}"
