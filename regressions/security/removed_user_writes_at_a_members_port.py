#!/usr/bin/env python3
# Expected to fail
"""Users are connected at a member's own port, and are removed one by one. Nothing fails.

Once `ebb user remove` has returned with no warning, that user's connection must take no write. With `--control` they are connected
at the endpoint.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    member, late = int(lab.get("pods")["db-1"]["address"].rpartition(":")[2]), 0
    for number in range(20):
        url = urllib.parse.urlparse(lab.json("user", "add", "db", f"user{number}")["url"])
        link = Link((url.hostname, url.port if "--control" in sys.argv else member), "none", 10)
        assert link.call("AUTH", "proxy", url.password) == "OK" and link.call("SET", "k", "before") == "OK"
        warnings = lab.json("user", "remove", "db", f"user{number}")["warnings"]
        try:
            late += link.call("SET", "k", "after") == "OK" and not warnings
        except OSError:
            pass
    lab.expect(not late, "no removed user writes after the command has returned")
    lab.figure = f"{late} of 20 removed users wrote"
