#!/usr/bin/env python3
"""The fault model lets clocks disagree or jump, and assumes only that they "aren't all wrong together" (docs/guarantees.md). A local
gateway serves until its token is revoked or its lifetime has passed (docs/local-gateway.md). Needs a C compiler.

Of four machines, two storage hosts jump two days ahead for 4 s. Nothing restarts. The control machine and
the third host are right throughout. A local gateway with a token of 24 h must serve on.

With --control only one host's clock jumps.
"""

import struct

from harness import *
from own_gateways import OwnGateway, make_token

with Lab() as lab:
    source = pathlib.Path(sys.modules["harness"].__file__).with_name("time_of_day.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-DEVERY_ROLE", "-o", lab.root / "clock.so", source], check=True)
    lab.ebb("up", "--hosts", "none")
    (lab.root / "hosts").mkdir()
    plain, clocks = lab.env, {}
    lab.env = plain | {"LD_PRELOAD": str(lab.root / "clock.so"), "CLOCKS": str(lab.root)}
    for number, host in enumerate(["a-1", "b-1", "c-1"], 2):
        # The library finds a process's clock by the name after `hosts` in its arguments.
        clocks[host] = os.open(lab.root / host, os.O_RDWR | os.O_CREAT)
        os.pwrite(clocks[host], struct.pack("q", 0), 0)
        lab.agent(f"hosts/{host}", host, host[0], f"127.0.0.{number}")
        assert lab.until(lambda: host in lab.get("hosts"), 20)
    lab.env = plain
    lab.create(members=3, coordinators=3, shards=6)
    lab.url = lab.json("endpoint", "db")["url"]
    gateway = OwnGateway(lab, make_token(lab, "app", "default", "--ttl", "24h")).start()
    assert gateway.link().call("SET", "k", 1) == "OK"

    for seconds in (2 * 86400, 0):
        for host in ["a-1"] if "--control" in sys.argv else ["a-1", "b-1"]:
            os.pwrite(clocks[host], struct.pack("q", seconds), 0)
        time.sleep(4)
    time.sleep(6)
    code, has_token = gateway.process.poll(), "app" in lab.get("tokens")
    lab.say(gateway.log.read_text())
    lab.figure = f"the gateway {'runs' if code is None else f'exited {code}'}, and its token is {'valid' if has_token else 'ended'}"
    lab.expect(code is None and gateway.link().call("SET", "k", 2) == "OK", "it serves, 15 s into its 24 h")
