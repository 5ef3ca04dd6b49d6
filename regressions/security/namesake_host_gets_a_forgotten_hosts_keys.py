#!/usr/bin/env python3
"""A host that had a member is retired and forgotten. An empty machine then joins under its name. It has no member, and is neither a
keeper nor the operator's host. With its certificate, the script asks for that host's own watch, as its agent does.

Such a host may reach only its own clusters (docs/security.md), so the answer must hold no key. With `--control` it has a new name.
"""

import http.client
import ssl

from harness import *

NAME = "a-8" if "--control" in sys.argv else "a-9"


def add(machine, name, ip):
    agent = lab.agent(machine, name, "a", ip)
    assert lab.until(lambda: lab.get("hosts").get(name, {}).get("ready"), 20)
    return agent.home


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=1,c=1")
    first = add("first", "a-9", "127.0.0.9")
    lab.create(members=6, coordinators=3, zones={"a": 4, "b": 1, "c": 1})
    access = json.loads((lab.home / "endpoint" / "served.json").read_text())["clusters"]["db"]["access"]
    key = access.get("peerKey") or access["peer_key"]
    lab.ebb("retire", "a-9")
    lab.ebb("wait", "--hosts", "a-9", "--timeout", "60s")
    lab.ebb("down", home=first)
    lab.ebb("forget", "a-9")
    second = add("second", NAME, "127.0.0.10")
    assert all(pod["host"] != NAME for pod in lab.get("pods").values())

    identity = json.loads((second / "hosts" / NAME / "identity.json").read_text())
    (lab.root / "own.pem").write_text(identity["certificates"]["forPeers"] + identity["key"])
    context = ssl.create_default_context(cadata=identity["certificates"]["authorities"])
    context.load_cert_chain(lab.root / "own.pem")
    address = (lab.home / "orchestrator" / "address").read_text().strip()
    api = http.client.HTTPSConnection(address, context=context, timeout=20)
    watch = {"filter": {"Host": NAME}, "after": {"boot": 0, "version": 0}, "wait": False}
    api.request(
        "POST",
        "/rpc/v1/query",
        json.dumps({"Changes": watch}),
        {"Content-Type": "application/json", "ebb-version": "0.6.0"},
    )
    answer = api.getresponse()
    assert answer.status == 200
    has_key = key in answer.read().decode()
    lab.expect(not has_key, "the answer lacks the key of a cluster that the machine never held")
    lab.figure = f"the key of db is in the answer: {has_key}"
