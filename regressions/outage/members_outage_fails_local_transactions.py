#!/usr/bin/env python3
"""\"A shrink, a member's crash or the deletion of every pod only delays a write", unless the delay outlasts the library's limit, which
is 4.5 s for redis-py and 30 s for ioredis (docs/clients.md, Maps and Timeouts).

Every member is down for 2.5 s, as when every pod is deleted and takes that long to return. The hosts' gateways stay up. Meanwhile
default redis-py and ioredis clients of an `ebb gateway` send their first MULTI/EXEC, and redis-py a WATCH. Each must run.
With --control they use the hosts' gateways.
"""

import redis
from harness import *
from own_gateways import OwnGateway, make_token, small_cluster

IOREDIS = """
const Redis = require("ioredis"), url = new URL(process.argv[1]);
const client = new Redis.Cluster([{ host: url.hostname, port: +url.port }], { redisOptions: { password: url.password } });
(async () => {
  await client.get("io");
  console.log("ready");
  await require("node:events").once(process.stdin, "data");
  console.log(await client.multi().incr("io").exec().then((it) => (it && !it[0][0] ? "ran" : String(it)), (it) => it.message));
  process.exit(0);
})();
"""


def transact(client: redis.RedisCluster, name: str, watches: bool) -> None:
    try:
        with client.pipeline(transaction=True) as pipe:
            if watches:
                pipe.watch(name)
                pipe.multi()
            pipe.incr(name)
            pipe.execute()
        outcomes[name] = "ran"
    except redis.RedisError as error:
        outcomes[name] = str(error)


with Lab() as lab:
    small_cluster(lab)
    gateway, outcomes = OwnGateway(lab, make_token(lab, "app")).start(), {}
    url, members = lab.url if "--control" in sys.argv else gateway.url, list(lab.members())
    time.sleep(3)
    threads = []
    for name, watches in [("redis-py MULTI", False), ("redis-py WATCH", True)]:
        (client := redis.RedisCluster.from_url(url)).get(name)
        threads.append(threading.Thread(target=transact, args=(client, name, watches)))
    node = subprocess.Popen(["node", "-e", IOREDIS, url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    lab.children.append(node)
    assert node.stdout.readline() == "ready\n"
    lab.ebb("chaos", "down", *members)
    print("go", file=node.stdin, flush=True)
    for thread in threads:
        thread.start()
    time.sleep(2.5)
    lab.ebb("chaos", "heal")
    for thread in threads:
        thread.join()
    outcomes["ioredis MULTI"] = node.stdout.readline().strip()
    for name, outcome in outcomes.items():
        lab.expect(outcome == "ran", f"{name} is only delayed: {outcome}")
    lab.figure = f"{sum(it != 'ran' for it in outcomes.values())} of 3 failed"
