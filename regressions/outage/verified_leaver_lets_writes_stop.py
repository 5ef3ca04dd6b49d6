#!/usr/bin/env python3
"""A shrink from six members to three is paused with its leavers verified. Later one zone's staying member dies. Its leaver there runs on.

Three zones have live members, so writes must go on. With --control the shrink is paused before any leaver is verified.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=6, coordinators=3, shards=8)
    lab.url, keys, operator = (
        lab.json("endpoint", "db")["url"],
        [f"key:{n}" for n in range(100)],
        lab.get("pods")["ebb-operator"],
    )
    put = lambda seconds: (
        Client(lab.url).insist([("SET", k, "x") for k in keys], time.monotonic() + seconds).count("OK")
    )
    assert put(10) == len(keys)
    with (lab.home / "hosts" / operator["host"] / "pods" / "ebb-operator" / "log").open() as log:
        threading.Thread(target=lab.scale, args=(3,)).start()
        assert lab.until(
            lambda: ("is excluded" if "--control" in sys.argv else "is verified") in log.read(), 30, 0.0002
        )
        os.kill(operator["pid"], signal.SIGSTOP)
    lab.ebb("pause", "db")
    lab.ebb("chaos", "kill", "operator")
    time.sleep(6)
    members, stages = lab.members(), {name: stages[-1] for name, stages in lab.stages().items()}
    lab.say(stages)
    leaver = next(name for name, stage in stages.items() if stage == "verified" or "--control" in sys.argv)
    [stayer] = (it for name, it in members.items() if it["zone"] == members[leaver]["zone"] and name not in stages)
    lab.ebb("chaos", "down", stayer["host"])
    written = put(45)
    lab.show()
    lab.figure = f"{written} of {len(keys)} keys can be written within 45 s"
    lab.expect(written == len(keys), "every key can be written")
