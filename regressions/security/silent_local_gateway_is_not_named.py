#!/usr/bin/env python3
"""`ebb user remove` "returns once every port has saved the change, or names those that haven't" (docs/security.md, Users).

A local gateway can't reach the orchestrator for 12 s, and a user is removed. The orchestrator then restarts, and another is. Each command
must name the gateway or its token, unless the user can no longer write there. With --control nothing is cut, and none may be named.
"""

from harness import *
from machines import run
from own_gateways import OwnGateway, make_token, small_cluster

USERS, IS_CONTROL = ["first", "second"], "--control" in sys.argv


def writes(user: str) -> bool:
    link = gateway.link(5)
    return link.call("AUTH", user, passwords[user]) == "OK" and link.call("SET", user, 1) == "OK"


with Lab() as lab:
    small_cluster(lab)
    passwords = {user: Client(lab.ebb("user", "add", "db", user).stdout.split()[-1]).password for user in USERS}
    gateway = OwnGateway(lab, make_token(lab, "app", ",".join(["default", *USERS])))
    port = gateway.orchestrator.rpartition(":")[2]
    # Only the gateway calls the orchestrator at this port.
    gateway.orchestrator = "127.0.0.1:7399"
    run(f"nft 'table ip way {{ chain c {{ type nat hook output priority 0; tcp dport 7399 redirect to :{port}; }}; }}'")
    gateway.start()
    assert all(map(writes, USERS))
    time.sleep(3)
    if not IS_CONTROL:
        rule = "type filter hook output priority 0; meta l4proto tcp ct original proto-dst 7399 drop"
        run(f"nft 'table ip cut {{ chain c {{ {rule}; }}; }}'")
    time.sleep(12)
    unnamed = []
    for user in USERS:
        said = lab.ebb("user", "remove", "db", user).stderr
        lab.say(said)
        lab.expect(not (IS_CONTROL and "app@" in said), "a gateway that has the change isn't named")
        unnamed += [user] * (writes(user) and "app@" not in said)
        lab.ebb("chaos", "kill", "orchestrator")
        lab.ebb("up")
    lab.expect(not unnamed, "a gateway at which a removed user still writes was named")
    lab.figure = f"removed users who write at a gateway that wasn't named: {unnamed}"
