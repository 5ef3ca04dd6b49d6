#!/usr/bin/env python3
"""One control machine of three can't reach the other two, though it reaches the hosts. An admin removes a user, and applies
`tls: {clients: required}`.

The cluster "isn't `converged`" until every port has saved that, and `status` names those that haven't "from then on"
(docs/security.md). With `--control` the link is sound.
"""

from harness import *
from machines import CONTROL_IP, Machines, run

FAR, SPEC = "10.9.0.3", {"members": 3, "coordinators": 3}


def writes(url):
    try:
        link = Link((FAR, url.port), url.password, 10)
        return link.call("AUTH", "proxy", url.password) == "OK" and link.call("SET", "k", "in the clear") == "OK"
    except OSError:
        return False


with Lab() as lab:
    machines = Machines(lab)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", f"{CONTROL_IP}:7400")
    for name in ("control-2", "control-3"):
        machines.add(name)
        join = ["up", "--join", f"https://{CONTROL_IP}:7400", "--token-file", lab.home / "token"]
        assert machines.start(name, *join).wait() == 0
    lab.create(**SPEC)
    user = urllib.parse.urlparse(lab.json("user", "add", "db", "former")["url"])
    assert lab.until(lambda: writes(user), 10)
    if "--control" not in sys.argv:
        rules = f"ip saddr {FAR} tcp dport 7400 drop; ip saddr {FAR} tcp sport 7400 drop"
        table = f"table ip cut {{ chain c {{ type filter hook output priority 0; {rules}; }}; }}"
        subprocess.run([*machines.entries["control-3"], "nft", table], check=True)
    time.sleep(12)

    lab.say(lab.ebb("user", "remove", "db", "former").stderr)
    lab.say(lab.ebb("apply", "-f", "-", stdin=lab.spec(**SPEC, tls={"clients": "required"})).stderr)
    waited = lab.ebb("wait", "db", "--timeout", "20s", check=False).returncode
    is_named, is_served = "TLS" in lab.complaints(), writes(user)
    lab.show()
    lab.expect(not is_served or waited != 0, "the cluster isn't converged while an endpoint takes plain logins")
    lab.expect(not is_served or is_named, "`status` says that the endpoint keeps the earlier users")
    lab.figure = f"wait exited {waited}, status tells: {is_named}, the removed user writes in the clear: {is_served}"
