#!/usr/bin/env python3
"""`UNCERTAIN not run` means "not written, and never will be. It is safe to send it again" (docs/clients.md, What an error
means). A gateway that sees redis-py give up a connection answers its resent writes with plain `UNCERTAIN`
(docs/client-details.md, When redis-py or go-redis gives up a connection).

Threads of one default redis-py client each INCR keys of their own at an `ebb gateway`, which is paused for 6 s. The
library times out after 5 s, and resends to that same gateway. No call that raises `UNCERTAIN not run` may have counted.
With --control the pause lasts 3 s.
"""

import itertools

import redis
from harness import *
from own_gateways import OwnGateway, make_token, small_cluster

PAUSE = 3 if "--control" in sys.argv else 6


def count(client: redis.RedisCluster, name: int, stop: threading.Event, errors: dict[str, str]) -> None:
    for number in itertools.count():
        if stop.is_set():
            return
        try:
            client.incr(key := f"{name}:{number}")
        except redis.RedisError as error:
            errors[key] = str(error)


with Lab() as lab:
    small_cluster(lab)
    gateway = OwnGateway(lab, make_token(lab, "app")).start()
    client, stop, errors = redis.RedisCluster.from_url(gateway.url), threading.Event(), {}
    threads = [threading.Thread(target=count, args=[client, n, stop, errors]) for n in range(8)]
    for thread in threads:
        thread.start()
    for _ in range(4):
        time.sleep(3)
        gateway.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE)
        gateway.process.send_signal(signal.SIGCONT)
    time.sleep(4)
    stop.set()
    for thread in threads:
        thread.join()
    reader = Client(lab.url, 10)
    outcomes = collections.Counter((error, reader.call("GET", key)) for key, error in errors.items())
    for (error, value), calls in outcomes.items():
        lab.say(f"{calls} calls got {error!r}, and their keys hold {value}")
    lies = sum(calls for (error, value), calls in outcomes.items() if "not run" in error[:20] and value)
    lab.expect(not lies, "no call that got `UNCERTAIN not run` has counted")
    lab.figure = f"{lies} of {len(errors)} failed calls got `UNCERTAIN not run`, and had counted"
