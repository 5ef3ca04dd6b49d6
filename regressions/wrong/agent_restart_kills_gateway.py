#!/usr/bin/env python3
"""Stopping an agent leaves its gateway running, and the next agent takes it over (docs/deploy.md).

There is no fault. Three machines' agents are restarted in turn with `--join` naming another of the three controllers, as
one does before the first controller's machine is retired. Default redis-py clients raise new keys meanwhile, and one idle
connection is open to each gateway. Needs the `redis` package. With --control the agents restart with the same `--join`.
"""

import subprocess
import sys
import threading
import time
import urllib.parse

import redis
from harness import EBB, Lab, Link, free_ports

with Lab() as lab:
    lab.ebb("up", "--hosts", "none", "--controllers", "3")
    first, second, _ = [controller["address"] for controller in lab.get("controllers").values()]

    def agent(zone, controller):
        home = lab.root / zone
        lab.homes += [home] * (home not in lab.homes)
        lab.children.append(
            subprocess.Popen(
                [
                    EBB,
                    "--home",
                    home,
                    "agent",
                    "--join",
                    "https://" + controller.removeprefix("https://"),
                    "--token-file",
                    lab.home / "token",
                    "--name",
                    f"{zone}-1",
                    "--zone",
                    zone,
                    "--advertise",
                    "127.0.0.1",
                ],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )
        return lab.children[-1]

    agents = {zone: agent(zone, first) for zone in "abc"}
    assert lab.until(lambda: sum(host["ready"] for host in lab.get("hosts").values()) == 3, 20)
    lab.create(members=3, coordinators=3)
    time.sleep(2)
    url = lab.json("endpoint", "db")["url"]
    gateways = [urllib.parse.urlparse(one) for one in lab.json("endpoint", "db", "--all")["urls"] if one != url]
    idle = [Link((one.hostname, one.port), one.password) for one in gateways]
    stop, calls, errors, wrong = threading.Event(), [], [], []

    def caller(number):
        client = redis.RedisCluster.from_url(url)
        for n in range(10**9):
            if stop.is_set():
                return
            try:
                pipeline = client.pipeline()
                for part in range(20):
                    pipeline.incr(f"{number}:{n}:{part}")
                wrong.extend(count for count in pipeline.execute() if count != 1)
                calls.append(n)
            except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
                errors.append(error)

    callers = [threading.Thread(target=caller, args=(number,), daemon=True) for number in range(8)]
    [one.start() for one in callers]
    for zone, old in agents.items():
        old.terminate(), old.wait()
        agent(zone, first if "--control" in sys.argv else second)
        time.sleep(7)
    stop.set()
    [one.join() for one in callers]

    def is_open(link):
        try:
            return link.call("PING") == "PONG"
        except OSError:
            return False

    closed = sum(not is_open(link) for link in idle)
    lab.figure = (
        f"{closed} of {len(idle)} idle connections were closed; in {len(calls)} pipelines {len(wrong)} INCRs "
        f"took effect twice; {len(errors)} errors"
    )
    lab.expect(not closed and not wrong, "no connection closed, and no write took effect twice")
