#!/usr/bin/env python3
"""The viewer key opens the web page and the metrics, and nothing else, at every controller.

With three controllers, the viewer key is sent to one that doesn't lead, for the calls that need the token: the one that
gives a cluster's password, and the one that destroys a cluster. It is sent in two ways:

  - without TLS, as the page is from the same machine or through `ssh -L`, to the call's own path;
  - with TLS, as from any machine, to a path of the page with `..\\` in the cluster's name.

Each must be refused. `--control` sends the same requests to the leader.
"""

import http.client
import ssl

from harness import *

CONTROL = "--control" in sys.argv


def post(address, key, path, body, tls):
    host, port = address.rsplit(":", 1)
    link = (
        http.client.HTTPSConnection(host, port, timeout=30, context=ssl._create_unverified_context())
        if tls
        else http.client.HTTPConnection(host, port, timeout=30)
    )
    link.request("POST", path, json.dumps(body), {"Authorization": f"Bearer {key}", "Content-Type": "application/json"})
    reply = link.getresponse()
    return reply.status, reply.read().decode()


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1", "--controllers", 3)
    key = (lab.home / "viewer-key").read_text().strip()
    ways = {
        "plain": (False, lambda call: f"/rpc/v1/{call}"),
        "tls": (True, lambda call: f"/ui/v1/clusters/..\\..\\..\\rpc\\v1\\{call}"),
    }
    for name, (tls, path) in ways.items():
        lab.create(name, members=5)
        url = lab.json("endpoint", name)["url"]
        assert Client(url).call("SET", "balance", "100") == "OK"
        address = next(row["address"] for row in lab.json("get", "controllers") if row["leader"] == CONTROL)

        code, text = post(address, key, path("query"), {"Endpoint": {"cluster": name}}, tls)
        lab.expect(
            urllib.parse.urlparse(url).password not in text, f"{name}: the viewer key gets no password (HTTP {code})"
        )

        destroy = {"DeleteCluster": {"cluster": name, "destroy_data": name}}
        code, text = post(
            address, key, path("request"), {"User": {"by": "viewer", "dry_run": False, "command": destroy}}, tls
        )
        left = [volume for volume in lab.json("get", "volumes") if volume["cluster"] == name]
        lab.expect(
            len(left) == 5,
            f"{name}: the viewer key destroys nothing (HTTP {code}, {len(left)} volumes left) {text[:130]}",
        )
    lab.figure = f"{len(lab.failures)} of 4 requests with the viewer key were obeyed"
