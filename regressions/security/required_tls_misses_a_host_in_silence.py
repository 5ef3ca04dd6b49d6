#!/usr/bin/env python3
"""A host can't reach the orchestrator, while its member and gateway serve on. An admin applies `tls: {clients: required}`.

If `apply` and `wait` then succeed without a word about it, no port may take a plain login. With `--control` the link is sound.
"""

from harness import *
from machines import CONTROL_IP, Machines, run


def writes(link):
    try:
        return link().call("SET", "k", "in the clear") == "OK"
    except OSError:
        return False


with Lab() as lab:
    machines, far, spec = Machines(lab), "10.9.0.2", {"members": 4, "coordinators": 3}
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", f"{CONTROL_IP}:7400")
    (machines.add("d-1") / "token").write_text(lab.ebb("token", "create", "hosts", "--role", "join").stdout)
    machines.agent("d-1")
    lab.until(lambda: len(lab.get("hosts")) == 4, 20)
    lab.create(**spec)
    url = urllib.parse.urlparse(
        lab.until(lambda: [it for it in lab.json("endpoint", "db", "--all")["urls"] if far in it], 20)[0]
    )
    connect = lambda: Link((far, url.port), url.password, 10)
    held = connect()
    if "--control" not in sys.argv:
        run(
            f"nft 'table ip cut {{ chain c {{ type filter hook input priority 0; ip saddr {far} tcp dport 7400 drop; }}; }}'"
        )
    time.sleep(8)

    applied = lab.ebb("apply", "-f", "-", "-o", "json", stdin=lab.spec(**spec, tls={"clients": "required"}))
    waited = lab.ebb("wait", "db", "--timeout", "20s", check=False).returncode
    time.sleep(10)
    said = json.dumps(json.loads(applied.stdout)["warnings"]) + lab.complaints()
    lab.say(f"wait exits {waited}; the warnings of apply and status: {said}")
    is_told = waited != 0 or "tls" in said.lower() or "d-1" in str(json.loads(applied.stdout)["warnings"])
    old, new = writes(lambda: held), writes(connect)
    lab.expect(is_told or not (old or new), "no plain client is served, or else the admin is told")
    lab.figure = f"wait exited {waited}, the open plain connection writes: {old}, a new one: {new}"
