#!/usr/bin/env python3
"""Once a cluster has converged, no write starts at a retired host's gateway (docs/clients.md).

The host is cut off from the orchestrator alone, so it hears of no seal. Needs nft. With `--control` it isn't.
"""

from machines import *

with Lab() as lab:
    machines = Machines(lab)
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    for host in "a-1", "b-1", "c-1", "a-2":
        (machines.add(host) / "token").write_text((lab.home / "token").read_text())
        machines.agent(host)
        assert lab.until(lambda host=host: host in lab.get("hosts"), 20)
    lab.create(members=4, coordinators=3, shards=4, zones={"a": 2, "b": 1, "c": 1})
    client = Client(next(url for url in lab.json("endpoint", "db", "--all")["urls"] if "10.9.0.5" in url))
    link = client.link(client.seed)
    link.call("AUTH", "proxy", client.password)
    assert link.call("SET", "k", "before") == "OK"
    if "--control" not in sys.argv:
        rule = "type filter hook input priority 0; ip saddr 10.9.0.5 tcp dport 7400 drop;"
        run(f"nft 'table ip cut {{ chain c {{ {rule} }}; }}'")
        assert lab.until(lambda: not lab.get("hosts")["a-2"]["ready"], 20)
    lab.ebb("retire", "a-2")
    has_converged = lab.ebb("wait", "db", "--timeout", "40s", check=False).returncode == 0
    try:
        is_open = link.call("SET", "k", "after") == "OK"
    except (OSError, EOFError):
        is_open = False
    lab.expect(not (is_open and lab.get("hosts")["a-2"]["safeToStop"]), "an open host isn't safe to stop")
    lab.expect(not is_open or "not sealed" in json.dumps(lab.status()), "`status` warns of it")
    lab.expect(not (is_open and has_converged), "its cluster hasn't converged")
    lab.figure = f"converged: {has_converged}; the gateway takes writes: {is_open}"
