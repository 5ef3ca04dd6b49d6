#!/usr/bin/env python3
"""Two controllers of three are paused for 40 s, in which a token ends and their leader's machine loses power. Every clock is right.

The token must stay ended, and events must have the right time. With `--control` nobody is paused.
"""

import datetime

from harness import *


def send(controllers, which):
    for row in controllers:
        os.kill(row["pid"], which)


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--controllers", 3)
    assert lab.until(lambda: sum(row["ready"] for row in lab.json("get", "controllers")) == 3, 20)
    controllers, laptop = lab.json("get", "controllers"), lab.root / "laptop"
    leader, *others = sorted(controllers, key=lambda row: not row["leader"])
    (lab.root / "token").write_text(lab.ebb("token", "create", "lee", "--role", "admin", "--ttl", "30s").stdout)
    lab.ebb("connect", f"https://{others[0]['address']}", "--token-file", lab.root / "token", home=laptop)
    lab.ebb("get", "hosts", home=laptop)

    try:
        send([] if "--control" in sys.argv else others, signal.SIGSTOP)
        time.sleep(0.7)
        # A machine that loses power closes no connection.
        send([leader], signal.SIGSTOP)
        time.sleep(40)
        send(others, signal.SIGCONT)
        time.sleep(1)
    finally:
        send(others, signal.SIGCONT)
        send([leader], signal.SIGKILL)
    assert lab.until(lambda: lab.ebb("retire", "a-1", check=False).returncode == 0, 30)

    behind = time.time() - datetime.datetime.fromisoformat(lab.json("events")[-1]["at"]).timestamp()
    answer = lab.ebb("get", "hosts", home=laptop, check=False)
    lab.figure = (
        f"the last event is dated {behind:.0f} s ago, and the token gets: {answer.stderr.strip() or 'the hosts'}"
    )
    lab.expect("has expired" in answer.stderr, "the token has ended")
    lab.expect(abs(behind) < 20, "events have the right time")
