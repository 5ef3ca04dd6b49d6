#!/usr/bin/env python3
"""Every disk takes 1.5 s to sync. One member stalls for 5 s just as a leaver's agent asks its last question, and two zones freeze
during that stall. A link of 100 ms on that member makes the order of events certain.

No folder may go on answers that are seconds older than the loss of a zone. With --control that member doesn't stall, and the zones
freeze just as long before the answer, which is before the question.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=1, members=10, shards=24)
    for writer in lab.writers:
        writer.client.timeout, writer.client.links = 20, {}
    pods, status = lab.get("pods"), lab.status()
    members = {name: pod for name, pod in pods.items() if name.startswith("db-")}
    leader = pods[status["coordinatorHealth"]["leader"]]
    leaver, late = [
        pod
        for name, pod in members.items()
        if name not in status["coordinators"] and pod["host"] != pods["ebb-operator"]["host"]
    ][:2]
    zones = [zone for zone in "abcde" if zone not in (leader["zone"], leaver["zone"], late["zone"])][:2]
    frozen = [pod["pid"] for pod in members.values() if pod["zone"] in zones]
    folder, held = pathlib.Path(lab.get("volumes")[leaver["name"]]["path"]), lab.shards_of(leaver["name"])
    aside, agent = folder.with_name(folder.name + ".aside"), lab.get("hosts")[leaver["host"]]["pid"]
    lab.ebb("chaos", "slow", *"abcde", "--disk", "1500ms")
    lab.ebb("chaos", "slow", late["name"], "--disk", "1500ms", "--link", "100ms")
    time.sleep(6)
    for words in (
        ["pause", "db"],
        ["replace", "db", leaver["name"]],
        ["scale", "db", "--members", 9],
        ["resume", "db"],
    ):
        lab.ebb(*words)
    try:
        if control:
            assert lab.until(lambda: "verified" in lab.stages()[leaver["name"]], 80, 0.02)
            os.kill(agent, signal.SIGSTOP)
            assert lab.until(lambda: "destroyed" in lab.stages()[leaver["name"]], 20, 0.02)
        else:
            assert lab.until(aside.exists, 80, 0.002)
            os.kill(late["pid"], signal.SIGSTOP)
        time.sleep(0.3)
        assert aside.exists() or folder.exists(), "it went before the zones froze"
        for pid in frozen:
            os.kill(pid, signal.SIGSTOP)
        began = time.monotonic()
        is_gone = lambda: not (aside.exists() or folder.exists() or aside.exists())
        lab.until(is_gone, 4.7, 0.01)
        os.kill(agent if control else late["pid"], signal.SIGCONT)
        went, took = lab.until(is_gone, 4, 0.01), time.monotonic() - began
    finally:
        for pid in [agent, late["pid"], *frozen]:
            os.kill(pid, signal.SIGCONT)
    last = sum(
        it["id"] in held and sum(r["zone"] not in zones for r in it["replicas"]) == 1 for it in lab.json("shards", "db")
    )
    lab.figure = (
        f"the folder went {took:.1f} s after the freeze; {last} of its shards had one live copy"
        if went
        else "the folder stayed"
    )
    lab.expect(not went, f"the folder stays while zones {zones} are frozen")
    lab.ebb("chaos", "heal")
