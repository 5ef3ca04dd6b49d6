#!/usr/bin/env python3
"""While the agent of a-1 is stopped for some seconds, with its members running, a second machine tries to join under that name with a
join token. It is refused, and exits. The agent of a-1 returns, and the token is revoked and deleted.

The refused machine must be left with nothing. So the next time that agent is stopped, it must not become a-1, nor get a cluster's key.
With `--control` it makes its first try while the agent runs.
"""

from harness import *
from machines import CONTROL_IP, Machines


def stop_agent():
    real.terminate()
    assert lab.until(lambda: not is_up(), 20)


with Lab() as lab:
    machines, is_up = Machines(lab), lambda: lab.get("hosts").get("a-1", {}).get("ready")
    lab.ebb("up", "--hosts", "b=1,c=1,d=1", "--listen", f"{CONTROL_IP}:7400")
    token = lab.ebb("token", "create", "hosts", "--role", "join").stdout
    (machines.add("a-1") / "token").write_text(token)
    (file := machines.add("second") / "token").write_text(token)
    real = machines.agent("a-1")
    assert lab.until(is_up, 20)
    lab.create(members=4, coordinators=3)
    access = json.loads((lab.home / "endpoint" / "served.json").read_text())["clusters"]["db"]["access"]
    key = (access.get("peerKey") or access["peer_key"]).encode()

    join = ["agent", "--join", f"https://{CONTROL_IP}:7400", "--token-file", file, "--name", "a-1", "--zone", "a"]
    if "--control" not in sys.argv:
        stop_agent()
    lab.expect(machines.start("second", *join).wait(60), "the second machine is refused")
    lab.say((lab.root / "second.log").read_text().splitlines()[-1])
    if "--control" not in sys.argv:
        real = machines.agent("a-1")
    assert lab.until(is_up, 20)
    lab.ebb("token", "revoke", "hosts")
    file.unlink()
    lab.say(f"`ebb forget a-1` exits {lab.ebb('forget', 'a-1', check=False).returncode}")

    stop_agent()
    machines.start("second", *join, "--take-over")
    has_joined = bool(lab.until(is_up, 10))
    has_key = lab.until(lambda: any(key in it.read_bytes() for it in (lab.root / "second").rglob("*.json")), 5, 0.5)
    lab.expect(
        not has_joined and not has_key, "with no token, the refused machine neither joins nor gets the cluster's key"
    )
    lab.figure = f"it became a-1: {has_joined}, and has the cluster's key: {has_key}"
