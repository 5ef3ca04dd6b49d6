#!/usr/bin/env python3
"""A cluster serves without its control machine (docs/deploy.md), and its map shows a client a gateway and a standby
(docs/clients.md, Maps). A client that is given the gateways' addresses can start while that machine is away.

The control machine is cut off from the hosts, though not from the application. Thirty new default redis-py clients are
each given all the addresses that `ebb endpoint --all` printed. Each must be writing within 40 s.
With --control the control machine is cut off from the application too.
"""

from networks import *

PYTHON = """
import concurrent.futures, json, redis, sys, time, urllib.parse
urls, end = [urllib.parse.urlparse(it) for it in sys.argv[1:]], time.monotonic() + 40
def write(_):
    nodes = [redis.cluster.ClusterNode(it.hostname, it.port) for it in urls]
    client = redis.RedisCluster(startup_nodes=nodes, password=urls[0].password)
    while time.monotonic() < end:
        try:
            return client.incr("count") and "wrote"
        except redis.RedisError:
            pass
    return "stayed at " + client.get_node_from_key("count").host
print(json.dumps(list(concurrent.futures.ThreadPoolExecutor(30).map(write, range(30)))))
"""
HOSTS = [f"{zone}-1" for zone in "abcde"]

with Lab() as lab:
    signal.alarm(240)
    net = Network(lab, HOSTS, ["app"], shards=10)
    urls = lab.json("endpoint", "db", "--all")["urls"]
    net.cut(["control"], HOSTS + ["app"] * ("--control" in sys.argv))
    time.sleep(10)
    outcomes = collections.Counter(
        json.loads(subprocess.check_output([*net.entries["app"], sys.executable, "-c", PYTHON, *urls]))
    )
    lab.expect(outcomes["wrote"] == 30, "every new client writes")
    lab.figure = f"the clients: {dict(outcomes)}"
    net.heal()
