#!/usr/bin/env python3
"""`ebb user remove` "returns once every port has saved the change, or names those that haven't" (docs/security.md, Users).

Two local gateways share a token. One can't reach the orchestrator, which then restarts. A user is removed. The command must name that
gateway or its token, unless the user can no longer write there. With --control nothing is cut.
"""

# Expected to fail: no store lists the local gateways, and the one that calls accounts for the token.
from harness import *
from machines import run
from own_gateways import OwnGateway, make_token, small_cluster

USERS, IS_CONTROL = ["leaver"], "--control" in sys.argv


def writes(user: str) -> bool:
    link = gateway.link(5)
    return link.call("AUTH", user, passwords[user]) == "OK" and link.call("SET", user, 1) == "OK"


with Lab() as lab:
    small_cluster(lab)
    passwords = {user: Client(lab.ebb("user", "add", "db", user).stdout.split()[-1]).password for user in USERS}
    gateway = OwnGateway(lab, make_token(lab, "app", ",".join(["default", *USERS])))
    OwnGateway(lab, gateway.token, 6380).start()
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
    lab.ebb("chaos", "kill", "orchestrator")
    lab.ebb("up")
    said = lab.ebb("user", "remove", "db", "leaver").stderr
    is_open, is_named = writes("leaver"), "app@" in said
    lab.expect(is_named or not is_open, "a gateway at which the removed user still writes was named")
    lab.figure = f"the removed user writes: {is_open}, and the command named the gateway: {is_named}"
