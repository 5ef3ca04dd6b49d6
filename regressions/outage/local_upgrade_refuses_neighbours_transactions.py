#!/usr/bin/env python3
"""SIGUSR2 swaps a local gateway's program and closes no connection (docs/local-gateway.md, Running), so no watch is lost, and
nobody's transaction should be refused for one.

A redis-py connection has a WATCH open at one local gateway, which is upgraded five times. Meanwhile new redis-py connections at
another local gateway and at the hosts' send a plain MULTI/EXEC on another key of that slot. With --control there is no signal.
"""

import redis
from harness import *
from own_gateways import OwnGateway, make_token, small_cluster


def work(name: str, address: tuple[str, int]) -> None:
    while not stop.wait(0.01):
        with redis.Redis(*address, password=first.password) as client:
            try:
                client.pipeline().incr("{tag}:count").execute()
                outcomes[f"ran at {name}"] += 1
            except redis.RedisError as error:
                lab.say(f"at {name}: {str(error)[:200]}")
                outcomes[f"refused at {name}"] += 1


with Lab() as lab:
    small_cluster(lab)
    token, outcomes, stop = make_token(lab, "app"), collections.Counter(), threading.Event()
    first, second = (OwnGateway(lab, token, port).start() for port in (6379, 6380))
    time.sleep(3)
    host = redis.RedisCluster.from_url(lab.url).get_node_from_key("{tag}")
    watcher = redis.Redis(*first.address, password=first.password).pipeline()
    watcher.watch("{tag}:watched")
    places = [("another local gateway", second.address), ("a host's", (host.host, host.port))] * 2
    workers = [threading.Thread(target=work, args=it) for it in places]
    for worker in workers:
        worker.start()
    for turn in range(1, 6):
        time.sleep(1 if turn == 1 else 5)
        if "--control" not in sys.argv:
            first.process.send_signal(signal.SIGUSR2)
            assert lab.until(lambda: first.log.read_text().count("upgrade is done") == turn, 30)
            lab.say("upgraded")
    time.sleep(6)
    stop.set()
    for worker in workers:
        worker.join()
    watcher.multi()
    lab.expect(watcher.set("{tag}:watched", 1).execute() == [True], "the watch was never lost")
    lab.expect(all(it.startswith("ran") for it in outcomes), "no transaction is refused")
    lab.figure = str(dict(outcomes))
