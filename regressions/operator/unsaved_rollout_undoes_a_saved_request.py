#!/usr/bin/env python3
"""A rollout that shrinks two clusters exits 1 as not saved, since three zones' agents are silent. The store is then lost, and rebuilt from
those three. The admin has thought better of it: `ebb cancel --all` and `ebb scale db --members 5` both exit 0. Then the other two return.

An unsaved request never undoes a saved one, so db must keep its 5 members. With `--control` the shrink is no rollout.
"""

from harness import *


def send(number, zones):
    for zone in zones:
        os.kill(agents[zone], number)


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5, coordinators=3, shards=8)
    lab.create("canary", members=5, coordinators=3, shards=8)
    agents = {host["zone"]: host["pid"] for host in lab.json("get", "hosts")}
    volumes = lambda: sum(it["cluster"] == "db" for it in lab.json("get", "volumes"))

    send(signal.SIGSTOP, "abc")
    assert lab.until(lambda: sum(host["ready"] for host in lab.json("get", "hosts")) == 2, 20)
    pace = [] if "--control" in sys.argv else ["--at-once", 1, "--soak", "15s"]
    done = lab.ebb("scale", "canary", "db", "--members", 3, *pace, check=False)
    assert done.returncode == 1 and "not saved" in done.stderr, done
    time.sleep(1)

    send(signal.SIGSTOP, "de")
    lab.ebb("chaos", "kill", "orchestrator")
    (lab.home / "orchestrator" / "store.redb").unlink()
    send(signal.SIGKILL, "abc")
    time.sleep(0.5)
    lab.ebb("up")
    assert lab.until(lambda: lab.ebb("cancel", "--all", check=False).returncode == 0, 30)
    lab.ebb("scale", "db", "--members", 5)
    time.sleep(3)
    lab.ebb("resume", "--all")
    lab.say(
        f"before the two return: {lab.get('clusters')['db']['spec']['members']} members, rollouts {lab.get('rollouts')}"
    )

    send(signal.SIGCONT, "de")
    lab.until(lambda: lab.get("clusters")["db"]["spec"]["members"] < 5, 45, 0.5)
    lab.ebb("wait", "db", "--timeout", "20s", check=False)
    members = lab.get("clusters")["db"]["spec"]["members"]
    lab.say("\n".join(lab.ebb("events", "db").stdout.splitlines()[-8:]))
    lab.figure = f"db has {members} members in its spec, and {volumes()} volumes"
    lab.expect((members, volumes()) == (5, 5), "the request for 5 members stands")
