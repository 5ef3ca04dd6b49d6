#!/usr/bin/env python3
"""A shrink takes the last member off a host, whose gateway goes on serving. That host then loses its link to the orchestrator, and
15 s later a user is removed.

The command must name every gateway that lacks the change. With `--control` there is no shrink, so the host still has a member.
"""

from harness import *
from machines import CONTROL_IP, Machines, run


def writes(address):
    link = Link(address, "none", 10)
    return link.call("AUTH", "leaver", password) == "OK" and link.call("SET", "k", "by the leaver") == "OK"


with Lab() as lab:
    machines, far = Machines(lab), "10.9.0.2"
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", f"{CONTROL_IP}:7400")
    (machines.add("d-1") / "token").write_text(lab.ebb("token", "create", "hosts", "--role", "join").stdout)
    machines.agent("d-1")
    lab.until(lambda: len(lab.get("hosts")) == 4, 20)
    lab.create(members=4, coordinators=3)
    password = urllib.parse.urlparse(lab.json("user", "add", "db", "leaver")["url"]).password
    urls = lab.until(lambda: [it for it in lab.json("endpoint", "db", "--all")["urls"] if far in it], 20)
    gateway = (far, urllib.parse.urlparse(urls[0]).port)
    if "--control" not in sys.argv:
        lab.create(members=3, coordinators=3, zones={"a": 1, "b": 1, "c": 1})
    assert writes(gateway), "the gateway serves the user at first"
    lab.say(f"`ebb endpoint --all` lists it: {far in lab.ebb('endpoint', 'db', '--all').stdout}")

    run(
        f"nft 'table ip cut {{ chain c {{ type filter hook input priority 0; ip saddr {far} tcp dport 7400 drop; }}; }}'"
    )
    time.sleep(15)
    done = lab.ebb("user", "remove", "db", "leaver", check=False)
    said = (done.stdout + done.stderr).strip()
    lab.say(f"exit {done.returncode}: {said}")
    time.sleep(5)
    is_open, is_named = writes(gateway), "d-1" in said
    lab.expect(is_named or not is_open, "a gateway at which the removed user still writes was named")
    lab.figure = f"the removed user writes at d-1: {is_open}, the command named it: {is_named}"
