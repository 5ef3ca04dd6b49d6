#!/usr/bin/env python3
"""After a gateway has stood still for 5 s, "the next pipeline on each [older connection] gets `UNCERTAIN not run` ... and
the connection then closes. A stream of unawaited calls counts as one pipeline for 0.8 to 5 s" (docs/clients.md, When a
machine dies).

A default redis-py client awaits each call, and makes ten a second. Its gateway is paused for 6 s, and the client's next
call is made 3 s into that, so it doesn't time out. Calls must work again within 6 s of the gateway's return, at an
`ebb gateway` and at a host's. With --control the next call is made just after the pause.
"""

import redis
from harness import *
from own_gateways import OwnGateway, make_token, small_cluster

NEXT_CALL_AFTER = 6.5 if "--control" in sys.argv else 3


def outage(url: str, pause, resume) -> tuple[int, float]:
    """How many calls failed, and for how long after the pause."""
    client, failed = redis.RedisCluster.from_url(url), 0
    client.incr("count")
    pause(client.get_node_from_key("count").port)
    threading.Timer(6, resume).start()
    thawed = time.monotonic() + 6
    time.sleep(NEXT_CALL_AFTER)
    while time.monotonic() < thawed + 40:
        try:
            client.incr("count")
            break
        except redis.RedisError:
            failed += 1
            time.sleep(0.1)
    return failed, time.monotonic() - thawed


def freeze_owner(port: int) -> None:
    for host in lab.get("hosts"):
        served = json.loads((lab.home / "hosts" / host / "gateway/served.json").read_text())
        if 0 <= port - served["clusters"]["db"]["port"] <= 11:
            lab.ebb("chaos", "freeze", f"{host}/gateway")


with Lab() as lab:
    small_cluster(lab)
    own = OwnGateway(lab, make_token(lab, "app")).start()
    send = own.process.send_signal
    outcomes = {
        "a local gateway": outage(own.url, lambda _: send(signal.SIGSTOP), lambda: send(signal.SIGCONT)),
        "a host's gateway": outage(lab.url, freeze_owner, lambda: lab.ebb("chaos", "heal")),
    }
    for where, (_, seconds) in outcomes.items():
        lab.expect(seconds < 6, f"calls work again within 6 s at {where}")
    lab.figure = "; ".join(
        f"{calls} calls failed for {seconds:.1f} s at {where}" for where, (calls, seconds) in outcomes.items()
    )
