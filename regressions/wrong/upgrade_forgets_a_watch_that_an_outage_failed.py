#!/usr/bin/env python3
"""`EXEC` never runs without its `WATCH` (docs/clients.md, Watch), also through a local gateway's upgrade (docs/local-gateway.md).

Default ioredis watches a balance of 100 at a local gateway, and another client adds 50. The members are down for 4 s, so the gateway
is cut off. It later upgrades itself, and is then restarted. The watcher reconnects, and sends its transaction.
With --control the members stay up.
"""

from harness import *
from own_gateways import OwnGateway, make_token, small_cluster, withdraw_under_a_watch


def faults(gateway: OwnGateway) -> None:
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", *lab.members())
    time.sleep(4)
    lab.ebb("chaos", "heal")
    lab.converges(30)
    time.sleep(2)
    if "NO_UPGRADE" not in os.environ:
        gateway.process.send_signal(signal.SIGUSR2)
    time.sleep(5)
    gateway.kill()
    gateway.start()
    time.sleep(2)


with Lab() as lab:
    small_cluster(lab)
    outcome, balance = withdraw_under_a_watch(lab, "balance", [OwnGateway(lab, make_token(lab, "app")).start()], faults)
    lab.figure = f"the transaction {outcome}, and the balance is {balance}"
    lab.expect(balance == 150, "the other client's write stands")
