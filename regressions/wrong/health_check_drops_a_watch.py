#!/usr/bin/env python3
"""If a client's "connection is reset or closed by the gateway, an EXEC within a day aborts or gets UNCERTAIN not run" (docs/clients.md).

Plain redis-py, as the user `proxy` and with `health_check_interval`, runs a transaction() that reads a balance and takes 10 off.
Meanwhile CLIENT KILL closes its connection, and another client adds 1000. Neither change may be lost.
--control leaves `health_check_interval` out.
"""

import redis
from streams import *

with Lab() as lab:
    at = urllib.parse.urlparse(Streams(lab).url)
    login = {"host": at.hostname, "port": at.port, "username": "proxy", "password": at.password}
    client, other = (
        redis.Redis(**login, health_check_interval=0 if "--control" in sys.argv else 1),
        redis.Redis(**login),
    )
    other.set("balance", 100)
    tries = []

    def withdraw(pipeline):
        tries.append(balance := int(pipeline.get("balance")))
        if len(tries) == 1:
            assert other.client_kill_filter(_id=pipeline.client_id()) == 1
            other.incrby("balance", 1000)
            time.sleep(1.5)
        pipeline.multi()
        pipeline.set("balance", balance - 10)

    try:
        client.transaction(withdraw, "balance")
        wanted = 1090
    except redis.ResponseError as error:
        lab.say(f"refused: {error}")
        wanted = 1100
    balance = int(other.get("balance"))
    lab.figure = f"the balance is {balance}, and should be {wanted}; the transaction read {tries}"
    lab.expect(balance == wanted, "the other client's write is kept")
