#!/usr/bin/env python3
""" "Ebb never takes silence to mean that no watch was lost" (docs/client-details.md, Lost watches).

Default ioredis watches a key at an `ebb gateway`, and another client changes the key. The hosts' gateways, which hold the note,
then stand still for some seconds, and the local gateway is replaced by one with an empty home. The other client's acknowledged
write must stand. With --control the hosts' gateways go on running.
"""

from harness import *
from own_gateways import WATCHER, OwnGateway, make_token, small_cluster


def replace(gateway: OwnGateway) -> None:
    if "--control" not in sys.argv:
        lab.ebb("chaos", "freeze", *(f"{host}/gateway" for host in lab.get("hosts")))
    time.sleep(float(os.environ.get("WAIT", 6)))
    gateway.kill()
    shutil.rmtree(gateway.home)
    gateway.start()


with Lab() as lab:
    small_cluster(lab)
    gateway = OwnGateway(lab, make_token(lab, "app")).start()
    time.sleep(1)
    assert gateway.link().call("SET", "one", 100) == "OK"
    node = subprocess.Popen(
        ["node", "-e", WATCHER, "one", gateway.url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    lab.children.append(node)
    assert node.stdout.readline().startswith("100 ") and gateway.link().call("INCRBY", "one", 50) == 150
    replace(gateway)
    time.sleep(0.5)
    what, balance = node.communicate("go\n", timeout=60)[0].strip(), int(gateway.link().call("GET", "one"))
    lab.ebb("chaos", "heal")
    lab.expect(balance == 150, "the other client's write stands")
    lab.figure = f"EXEC {what}, leaving {balance}"
