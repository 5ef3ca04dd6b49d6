#!/usr/bin/env python3
"""docs/controllers.md: each control machine serves every cluster's endpoint.

Three control machines and three hosts of 0.4.0 (EBB_0_4_0) are converted while one control machine is off. It boots later,
and its service starts the old program, which fetches the new one. No agent runs there to restart anything. Its endpoint
must then serve. With --control it is started with the new program and `--convert`.
"""

import harness
from harness import *
from machines import CONTROL_IP, Machines

OLD, HOSTS, LATE_IP = os.environ["EBB_0_4_0"], ["a-1", "b-1", "c-1"], "10.9.0.2"

with Lab() as lab:
    signal.alarm(280)
    machines, harness.EBB = Machines(lab), OLD
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    join = ["up", "--join", f"https://{CONTROL_IP}:7400", "--token-file", shutil.copy(lab.home / "token", lab.root)]
    for name in ["late", "other"]:
        machines.add(name)
        assert machines.start(name, *join, program=OLD).wait() == 0
    for name in HOSTS:
        (machines.add(name) / "token").write_text(lab.ebb("token", "create", f"for-{name}", "--role", "join").stdout)
        machines.agent(name, OLD)
    assert lab.until(lambda: len(lab.get("hosts")) == len(HOSTS), 30)
    lab.create(members=3, coordinators=3, shards=4)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    call = lambda *words: Client(f"redis://:{url.password}@{LATE_IP}:{url.port}").insist([words], time.monotonic() + 30)
    assert call("SET", "balance", "kept") == ["OK"]
    for home in lab.homes:
        lab.ebb("down", home=home)

    harness.EBB = EBB
    for name in HOSTS:
        machines.agent(name)
    other = machines.start("other", "up", "--convert")
    lab.ebb("up", "--convert")
    assert other.wait() == 0
    lab.converges(60)

    if "--control" in sys.argv:
        machines.start("late", "up", "--convert").wait()
    else:
        machines.start("late", "up", program=OLD).wait()
    version = lab.ebb("--version").stdout.split()[1]
    has_followed = lambda: all(it["ready"] and it["version"] == version for it in lab.get("controllers").values())
    lab.expect(lab.until(has_followed, 60), "every controller comes to run the new program")
    seen = call("GET", "balance")
    lab.expect(seen == [b"kept"], "the late machine's endpoint serves")
    lab.figure = f"GET gave {seen}"
