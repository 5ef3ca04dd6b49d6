#!/usr/bin/env python3
"""A live upgrade closes no connection, so no watch is lost, and nobody's transaction should be refused for one.

A redis-py connection has a WATCH open at a host's gateway, through upgrades to a copy of this program and their rollbacks.
Meanwhile new connections send a plain MULTI/EXEC on another key of that slot. With --control nothing is upgraded.
"""

import redis
from harness import *
from own_gateways import small_cluster


def connect() -> redis.Redis:
    return redis.Redis(host.host, host.port, password=password)


def work() -> None:
    while not stop.wait(0.005):
        with connect() as client:
            try:
                client.pipeline().incr("{tag}:count").execute()
                outcomes["ran"] += 1
            except redis.RedisError as error:
                lab.say(str(error)[:200])
                outcomes["refused"] += 1


with Lab() as lab:
    program = shutil.copy(EBB, lab.root / "ebb")
    with open(program, "ab") as file:
        file.write(b"\0")
    small_cluster(lab)
    time.sleep(3)
    outcomes, stop, password = collections.Counter(), threading.Event(), Client(lab.url).password
    host = redis.RedisCluster.from_url(lab.url).get_node_from_key("{tag}")
    (watcher := connect().pipeline()).watch("{tag}:watched")
    workers = [threading.Thread(target=work, daemon=True) for _ in range(4)]
    for worker in workers:
        worker.start()
    for step in [["--to", program, "--soak", "0s"], ["--rollback"]] * 3:
        if "--control" not in sys.argv and not outcomes["refused"]:
            lab.ebb("upgrade", *step)
            lab.ebb("wait", "--all", "--timeout", "40s")
        time.sleep(1)
    stop.set()
    for worker in workers:
        worker.join()
    lab.expect(outcomes["ran"] and not outcomes["refused"], "no transaction is refused")
    lab.figure = str(dict(outcomes))
