#!/usr/bin/env python3
"""A host's last member has left in a shrink, and its gateway serves on. The host is cut off from the orchestrator, whose store is then
lost. Afterwards an admin removes a user, and requires TLS.

Each command names the ports that haven't saved it, and the cluster "isn't `converged` until they have" (docs/security.md).
With `--control` the orchestrator only restarts.
"""

from harness import *
from machines import CONTROL_IP, Machines

SPEC = {"members": 3, "coordinators": 3, "zones": {"a": 1, "b": 1, "c": 1}}


def writes():
    try:
        link = Link((ip, int(port)), user.password, 5)
        return link.call("AUTH", "proxy", user.password) == "OK" and link.call("SET", "k", "in the clear") == "OK"
    except OSError:
        return False


with Lab() as lab:
    machines = Machines(lab)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", f"{CONTROL_IP}:7400")
    (machines.add("d-1") / "token").write_text(lab.ebb("token", "create", "hosts", "--role", "join").stdout)
    machines.agent("d-1")
    assert lab.until(lambda: len(lab.get("hosts")) == 4, 20)
    lab.create(members=4, coordinators=3)
    user = urllib.parse.urlparse(lab.json("user", "add", "db", "former")["url"])
    client = Client(lab.json("endpoint", "db")["url"])
    far = lambda: [it for it in client.link(client.seed).call("CLUSTER", "GATEWAYS") if it.startswith(b"10.9.0.2")]
    ip, port = lab.until(far, 10)[0].decode().split(":")
    lab.create(**SPEC)
    time.sleep(3)
    assert writes()
    table = "table ip cut { chain c { type filter hook output priority 0; tcp dport 7400 drop; }; }"
    subprocess.run([*machines.entries["d-1"], "nft", table], check=True)
    lab.ebb("chaos", "kill", "orchestrator")
    if "--control" not in sys.argv:
        (lab.home / "orchestrator" / "store.redb").unlink()
    lab.ebb("up", "--listen", f"{CONTROL_IP}:7400")
    time.sleep(10)

    said = lab.ebb("user", "remove", "db", "former").stderr
    said += lab.ebb("apply", "-f", "-", stdin=lab.spec(**SPEC, tls={"clients": "required"})).stderr
    waited = lab.ebb("wait", "db", "--timeout", "15s", check=False).returncode
    is_named, is_served = "d-1" in said and "TLS" in lab.complaints(), writes()
    lab.say(f"the commands warned: {said!r}")
    lab.show()
    lab.expect(not is_served or is_named, "a port that keeps the removed user is named")
    lab.expect(not is_served or waited != 0, "the cluster isn't converged while a port takes plain logins")
    lab.figure = f"wait exited {waited}, d-1 was named: {is_named}, the removed user writes in the clear: {is_served}"
