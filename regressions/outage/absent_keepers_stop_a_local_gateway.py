#!/usr/bin/env python3
"""Until a restarted orchestrator has heard over half of the keepers, it keeps pods running, and clusters serve (docs/adoption.md).
A local gateway serves while its token is valid (docs/local-gateway.md).

After a power cut, the control machine and all of db's hosts boot, with right clocks. Another cluster's three hosts, which are half
of the keepers, stay off. db serves its other clients, so a local gateway with a token of 24 h must serve too.

With --control the token has no lifetime.
"""

import uuid

from harness import *
from own_gateways import OwnGateway, make_token

OWN, OTHERS = ["a-1", "b-1", "c-1"], ["a-2", "b-2", "c-2"]


def start_hosts(hosts):
    for host in hosts:
        lab.agent(host, host, host[0], f"127.0.0.{2 + (OWN + OTHERS).index(host)}")
    assert lab.until(lambda: all(lab.get("hosts").get(it, {}).get("ready") for it in hosts), 30, 0.5)


def write(gateway):
    try:
        return gateway.link(6).call("SET", "k", 1)
    except OSError as error:
        return str(error)


with Lab() as lab:
    lab.ebb("up", "--hosts", "none")
    start_hosts(OTHERS)
    start_hosts(OWN)
    lab.ebb("label", *OWN, "pool=gold")
    lab.ebb("label", *OTHERS, "pool=silver")
    lab.create("other", members=3, coordinators=3, shards=6, hostSelector={"pool": "silver"})
    lab.create(members=3, coordinators=3, shards=6, hostSelector={"pool": "gold"})
    lab.url = lab.json("endpoint", "db")["url"]
    gateway = OwnGateway(
        lab, make_token(lab, "app", "default", *([] if "--control" in sys.argv else ["--ttl", "24h"]))
    ).start()
    assert write(gateway) == "OK"
    time.sleep(5)

    for home in lab.homes:
        lab.ebb("down", home=home)
    # Only this script's own mount namespace sees the new boot.
    (boot := lab.root / "boot_id").write_text(f"{uuid.uuid4()}\n")
    subprocess.run(["mount", "--bind", boot, "/proc/sys/kernel/random/boot_id"], check=True)
    lab.ebb("up", "--hosts", "none")
    start_hosts(OWN)
    assert lab.until(lambda: Client(lab.url).call("SET", "k", 2) == "OK", 30, 0.5), "db serves nobody"
    serves = lab.until(lambda: write(gateway) == "OK", 40, 1)
    lab.show()
    lab.say(gateway.log.read_text()[-800:])
    lab.figure = f"the local gateway answers {write(gateway)[:90]!r}"
    lab.expect(serves, "the local gateway serves")
    start_hosts(OTHERS)
    lab.say(f"once the other hosts are back, it serves: {lab.until(lambda: write(gateway) == 'OK', 20, 1)}")
