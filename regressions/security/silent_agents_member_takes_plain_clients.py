#!/usr/bin/env python3
"""A host's agent is stopped, while its member and gateway serve on. An admin removes a user and requires TLS, and then the
orchestrator restarts.

The cluster "isn't `converged`" until every port has saved that, and `status` names those that haven't "from then on"
(docs/security.md). With `--control` the orchestrator doesn't restart.
"""

from harness import *

SPEC = {"members": 4, "coordinators": 3}


def writes(address, user):
    try:
        link = Link(address, user.password, 10)
        is_in = link.call("AUTH", user.username, user.password) == "OK"
        return is_in and any(link.call("SET", f"k{number}", "in the clear") == "OK" for number in range(100))
    except OSError:
        return False


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    agent = lab.agent("d", "d-1", "d")
    assert lab.until(lambda: len(lab.get("hosts")) == 4, 20)
    lab.create(**SPEC)
    user = urllib.parse.urlparse(lab.json("user", "add", "db", "former")["url"])
    ip, port = next(it["address"] for it in lab.get("pods").values() if it["host"] == "d-1").split(":")
    assert writes((ip, int(port)), user)
    agent.terminate()
    time.sleep(7)

    lab.say(lab.ebb("user", "remove", "db", "former").stderr)
    lab.say(lab.ebb("apply", "-f", "-", stdin=lab.spec(**SPEC, tls={"clients": "required"})).stderr)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "kill", "orchestrator")
        lab.ebb("up")
    waited = lab.ebb("wait", "db", "--timeout", "20s", check=False).returncode
    is_named, is_served = "TLS" in lab.complaints(), writes((ip, int(port)), user)
    lab.show()
    lab.expect(not is_served or waited != 0, "the cluster isn't converged while a member takes plain logins")
    lab.expect(not is_served or is_named, "`status` says that the host keeps the earlier users")
    lab.figure = f"wait exited {waited}, status tells: {is_named}, the removed user writes in the clear: {is_served}"
