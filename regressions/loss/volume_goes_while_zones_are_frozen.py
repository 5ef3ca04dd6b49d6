#!/usr/bin/env python3
"""Two zones freeze between a leaver's last proof and the deletion of its folder.

The leaver's agent is stopped for a moment, so that the order of events is certain: the proof is made, the zones
freeze, and only then does the agent ask whether it may delete. Some of the leaver's shards have one live copy by
then. No volume may be deleted on a check made before a zone dropped, so the folder must stay until the zones are
back. With `--control` no zone freezes, and the folder must go.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=10)
    pods, status = lab.get("pods"), lab.status()
    leader = pods[status["coordinatorHealth"]["leader"]]
    leaver = next(
        pod
        for name, pod in pods.items()
        if name.startswith("db-") and name not in status["coordinators"] and pod["host"] != pods["ebb-operator"]["host"]
    )
    zones = [zone for zone in "abcde" if zone not in (leader["zone"], leaver["zone"])][:2]
    frozen = [pod["pid"] for name, pod in pods.items() if name.startswith("db-") and pod["zone"] in zones]
    folder, agent = pathlib.Path(lab.get("volumes")[leaver["name"]]["path"]), lab.get("hosts")[leaver["host"]]["pid"]
    held = lab.shards_of(leaver["name"])
    try:
        os.kill(agent, signal.SIGSTOP)
        lab.ebb("pause", "db")
        lab.ebb("replace", "db", leaver["name"])
        lab.scale(9)
        lab.ebb("resume", "db")
        if not lab.until(lambda: "destroyed" in lab.stages()[leaver["name"]], 4, 0.01):
            raise RuntimeError("the removal took too long")
        copies = {it["id"]: sum(r["zone"] not in zones for r in it["replicas"]) for it in lab.json("shards", "db")}
        for pid in [] if control else frozen:
            os.kill(pid, signal.SIGSTOP)
        began = time.monotonic()
        time.sleep(0.4)
        lab.expect(folder.exists(), "the folder is still there 0.4 s later")
        os.kill(agent, signal.SIGCONT)
        is_gone = lab.until(lambda: not folder.exists(), 3, 0.01)
        took = time.monotonic() - began
        time.sleep(2)
        is_gone = is_gone and not folder.exists()
    finally:
        for pid in [agent, *frozen]:
            os.kill(pid, signal.SIGCONT)
    if control:
        lab.expect(is_gone, "the folder goes")
    else:
        lab.say(f"{sum(copies[it] == 1 for it in held)} of the leaver's {len(held)} shards have one live copy")
        lab.expect(not is_gone, f"the folder stays while zones {zones} are frozen")
    lab.figure = f"the folder went after {took:.2f} s" if is_gone else "the folder stayed"
