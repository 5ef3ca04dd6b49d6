#!/usr/bin/env python3
"""Of five zones two may be lost with reads and writes served (docs/runbook.md, A zone), and a gateway that is isolated
"moves its clients in 10 to 25 s" (docs/client-details.md, When Ebb moves clients).

Default redis-py, ioredis and node-redis write through a host whose zone has two. That zone is then cut off from the other
four and the control machine, though not from the clients. Within 70 s each must be writing again. With --control only
their gateway's host is cut off.
"""

from networks import *

NODE = """
const { setTimeout: sleep } = require("node:timers/promises"), [url, name] = [new URL(process.argv[1]), process.argv[2]];
(async () => {
  const client = name == "redis"
    ? require(name).createCluster({ rootNodes: [{ url: url.href }], defaults: { password: url.password } })
    : new (require(name).Cluster)([{ host: url.hostname, port: url.port }], { redisOptions: { password: url.password, socketTimeout: 40000 } });
  if (name == "redis") await client.connect();
  for (;; await sleep(20)) console.log(await client.incr(name).then(() => "ok", (error) => error.message));
})();
"""
PYTHON = """
import redis, sys, time
client = redis.RedisCluster.from_url(sys.argv[1])
while not time.sleep(0.02):
    try:
        print(client.incr("python") and "ok", flush=True)
    except redis.RedisError as error:
        print(error, flush=True)
"""
HOSTS = [f"{zone}-{number}" for zone in "abcde" for number in (1, 2)]

with Lab() as lab:
    signal.alarm(240)
    net = Network(lab, HOSTS, ["app"], shards=20)
    programs = {name: ["node", "-e", NODE, lab.url, name] for name in ("ioredis", "redis")}
    programs["redis-py"] = [sys.executable, "-c", PYTHON, lab.url]
    outcomes = {name: [] for name in programs}
    for name, words in programs.items():
        lab.children.append(child := subprocess.Popen([*net.entries["app"], *words], stdout=subprocess.PIPE, text=True))
        threading.Thread(target=outcomes[name].extend, args=[map(str.strip, child.stdout)], daemon=True).start()
    lab.expect(lab.until(lambda: all(it.count("ok") > 50 for it in outcomes.values()), 30), "all write at first")
    host = net.gateway_of("app")[0]
    side = [host] if "--control" in sys.argv else [it for it in HOSTS if it[0] == host[0]]
    net.cut(side, [it for it in [*HOSTS, "control"] if it not in side])
    time.sleep(2)
    for lines in outcomes.values():
        lines.clear()
    began, moved = time.monotonic() - 2, {}
    while len(moved) < len(outcomes) and (age := time.monotonic() - began) < 70:
        moved = {name: round(age) for name, lines in outcomes.items() if "ok" in lines} | moved
        time.sleep(0.2)
    fresh = net.inside("app", lambda: Client(lab.url, 10).call("SET", "fresh", 1))
    lab.expect(fresh == "OK", "a new client on the same machine can write")
    lab.show()
    for name, lines in outcomes.items():
        lab.expect(name in moved, f"{name} writes again: {dict(collections.Counter(lines))}")
    lab.figure = f"with {side} cut off, seconds until each wrote again: {moved}"
    net.heal()
