#!/usr/bin/env python3
"""A storage machine is cloned with its disk, and the clone boots on another address beside the original.

The clone must not act as the original's member, and clients must not suffer.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    first = lab.agent("first", "box", "e")
    lab.until(lambda: "box" in lab.get("hosts"), 10)
    lab.start(members=5)
    member = next(name for name, volume in lab.get("volumes").items() if volume["host"] == "box")
    clone_home, pid = lab.root / "clone", lab.get("pods")[member]["pid"]
    os.kill(pid, signal.SIGSTOP)
    shutil.copytree(first.home, clone_home, symlinks=True)
    os.kill(pid, signal.SIGCONT)
    # A real clone has its home at the same path. Here it can't, so the paths in its files are made to match.
    for launch in clone_home.glob("hosts/box/pods/*/launch.json"):
        launch.write_text(launch.read_text().replace(str(first.home), str(clone_home)))
    time.sleep(3)
    acked = lab.acked()
    time.sleep(5)
    calm = (lab.acked() - acked) / 5

    clone = lab.agent("clone", "box", "e", "127.0.0.2")
    time.sleep(3)
    epochs, acked = sum(shard["epoch"] for shard in lab.json("shards", "db")), lab.acked()
    verdicts = collections.Counter()
    for _ in range(40):
        verdicts[" ".join(lab.ebb("status", "db").stdout.split()[i] for i in (1, 5))] += 1
        time.sleep(0.5)
    rate = (lab.acked() - acked) / 20
    epochs = sum(shard["epoch"] for shard in lab.json("shards", "db")) - epochs
    lab.show()
    lab.say(f"status said: {dict(verdicts)}\nthe clone's agent printed:\n{clone.log.read_text()[-700:]}")
    lab.say("the last events:\n" + "\n".join(lab.ebb("events").stdout.splitlines()[-3:]))
    copies = len(lab.member_processes(member))
    lab.expect(copies == 1, f"one process runs as {member} ({copies} do)")
    lab.expect(epochs < 10, f"shards keep their replicas ({epochs} new epochs in 20 s)")
    # Whichever of the two registers first after a restart is the member.
    for restarts in range(1, 13):
        lab.ebb("delete", "pods", member)
        time.sleep(3)
        if "127.0.0.2" in lab.served_from():
            break
    acked, fresh = lab.acked(), Writer(lab.url, "fresh")
    time.sleep(15)
    lab.say(f"in 15 s, the two old clients made {lab.acked() - acked} writes, and one new client {fresh.count}")
    lab.writers.append(fresh)
    lab.show()
    served = lab.served_from()
    lab.expect(
        "127.0.0.2" not in served,
        f"after {restarts} restarts of the original's pod, the refused clone serves no client: {served}, "
        f"and `get pods` says {lab.get('pods')[member]['address']}",
    )
    lab.ebb("down", home=clone_home)
    lab.converges(30, 5)
    lab.figure = f"{copies} processes as {member}, clients sent to the clone: {'127.0.0.2' in served}, {calm:.0f} then {rate:.0f} writes/s"
