#!/usr/bin/env python3
"""A password's overlap ends while the orchestrator is down. That then starts while 4 of 7 keepers, all empty, are off.

No port may take the old password again. With `--control` the keepers stay up.
"""

from harness import *

SPARE = ["d1", "e1", "f1", "g1"]

with Lab() as lab:
    up = ["up", "--hosts", "none", "--listen", "127.0.0.1:7400"]
    lab.ebb(*up)

    def add(*names):
        for name in names:
            lab.agent(name, name, name[0])
        assert lab.until(lambda: set(names) <= {it for it, row in lab.get("hosts").items() if row["ready"]}, 20)

    def taking(password):
        """The gateways at which it can write."""
        writes = lambda link: link.call("AUTH", "app", password) == "OK" and link.call("SET", "leaver", "1") == "OK"
        return [port for port in ports if writes(Link(port, password))]

    add("a1", "b1", "c1")
    lab.create(members=3, coordinators=3, shards=8)
    add(*SPARE)
    lab.load(1)
    client = Client(lab.url)
    listed = [it.decode().rpartition(":") for it in client.link(client.seed).call("CLUSTER", "GATEWAYS")]
    ports = [(ip, int(port)) for ip, _, port in listed]
    old = urllib.parse.urlparse(lab.ebb("user", "add", "db", "app").stdout.strip()).password
    time.sleep(3)
    lab.ebb("user", "rotate", "db", "app", "--overlap", "10s")
    assert taking(old) == ports
    lab.ebb("down")
    if "--control" not in sys.argv:
        for name in SPARE:
            lab.ebb("down", home=lab.root / name)
    lab.expect(lab.until(lambda: not taking(old), 20, 0.5), "the overlap ends without the orchestrator")
    lab.ebb(*up, check=False)
    time.sleep(30)
    again = taking(old)
    lab.show()
    lab.expect(not again, f"the old password stays ended; it writes at {again}")
    lab.figure = f"{len(again)} of {len(ports)} gateways take a password 30 s after its end"
