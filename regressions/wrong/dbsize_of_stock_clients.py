#!/usr/bin/env python3
"""Stock clients count the cluster's keys by the map that they have, also after a growth.

Default clients connect to 3 members with 2,000 keys, which then grow to 9. Each must get within 10%: redis-py when it asks its
default node, its primaries or all nodes, node-redis, which sums by itself, and a sum over ioredis's nodes. So must a new client
of each kind. Needs `node`, with both libraries in $NODE_PATH. --control leaves the growth out.
"""

import asyncio

import redis
import redis.asyncio
from harness import *

KEYS = [f"key:{n}" for n in range(2000)]
NODE = """
const url = new URL(process.argv[1]), {password} = url;
const io = new (require('ioredis').Cluster)([{host: url.hostname, port: +url.port}], {redisOptions: {password}});
const client = require('redis').createCluster({rootNodes: [{url: url.href}], defaults: {password}});
const ready = Promise.all([client.connect(), io.get('key:0')]);
require('readline').createInterface({input: process.stdin}).on('line', async () => {
  await ready;
  const counts = await Promise.all(io.nodes('master').map(node => node.dbsize()));
  console.log(JSON.stringify({'node-redis': await client.dbSize(), ioredis: counts.reduce((a, b) => a + b)}));
});
"""
run = asyncio.new_event_loop().run_until_complete


def connect(url):
    blocking, awaited = redis.RedisCluster.from_url(url), redis.asyncio.RedisCluster.from_url(url)
    node = subprocess.Popen(["node", "-e", NODE, url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    lab.children.append(node)

    def count():
        print(file=node.stdin, flush=True)
        counts = json.loads(node.stdout.readline())
        for nodes in [None, blocking.PRIMARIES, blocking.ALL_NODES]:
            counts[f"redis-py {nodes or 'default'}"] = blocking.dbsize(target_nodes=nodes)
            counts[f"asyncio {nodes or 'default'}"] = run(awaited.dbsize(target_nodes=nodes))
        return counts

    return count


def check(who, counts):
    lab.expect(all(abs(count - len(KEYS)) <= len(KEYS) // 10 for count in counts.values()), f"{who}: {counts}")


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    redis.RedisCluster.from_url(url).mset_nonatomic(dict.fromkeys(KEYS, "v"))
    old = connect(url)
    check("at first", old())
    if "--control" not in sys.argv:
        lab.scale(9)
    lab.converges(60)
    time.sleep(5)
    check("by the old map", old())
    check("by a new map", connect(url)())
