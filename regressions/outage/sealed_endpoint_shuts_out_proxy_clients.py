#!/usr/bin/env python3
"""Any controller's machine serves new Redis clients, "so give those one DNS name for them all" (docs/controllers.md), and in a
maintenance `proxy` clients are to "use the endpoint" (docs/clients.md).

Two storage machines are also controllers, and one name has all three controllers' addresses. Default redis-py and ioredis clients log in
there as `proxy`. The first address's host enters maintenance. From 10 s later on, their calls must succeed. With --control that machine is
then switched off, which is strictly worse for the cluster.
"""

import redis
from machines import *

CLIENT = """
const Redis = require("ioredis"), { setTimeout: sleep } = require("node:timers/promises"), [port, password] = process.argv.slice(1);
const client = new Redis({ host: "ebb.test", port: +port, username: "proxy", password }).on("error", () => {}), seen = {};
(async () => { for (;;) { const it = await client.incr("node").then(() => "ok", error => error.message); seen[it] = (seen[it] ?? 0) + 1; await sleep(100); } })();
setTimeout(() => process.stdout.write(JSON.stringify(seen), () => process.exit()), 15000);
"""

with Lab() as lab:
    machines = Machines(lab)
    (lab.root / "hosts").write_text(
        pathlib.Path("/etc/hosts").read_text() + "".join(f"10.9.0.{n} ebb.test\n" for n in [2, 3, 1])
    )
    run(f"mount --bind {lab.root}/hosts /etc/hosts")
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    join = ["--join", f"https://{CONTROL_IP}:7400", "--token-file", lab.home / "token"]
    for zone in "abcd":
        machines.add(zone)
        machines.start(zone, "agent", *join, "--name", zone, "--zone", zone, "--ports", "13000-13999")
    machines.add("app")
    assert lab.until(lambda: len(lab.get("hosts")) == 4, 20)
    assert [machines.start(zone, "up", *join).wait() for zone in "ab"] == [0, 0]
    lab.create(members=4, coordinators=3)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    PYTHON = f"""
import collections, json, redis, time
client, seen, end = redis.Redis("ebb.test", {url.port}, username="proxy", password="{url.password}"), collections.Counter(), time.time() + 15
while time.time() < end:
    try:
        seen[client.incr("python") and "ok"] += 1
    except redis.RedisError as error:
        seen[str(error)] += 1
    time.sleep(0.1)
print(json.dumps(seen))
"""
    time.sleep(3)
    lab.ebb("maintenance", "a", "--for", "10m")
    lab.ebb("wait", "--hosts", "a", "--timeout", "30s")
    if "--control" in sys.argv:
        lab.ebb("down", home=lab.root / "a")
    time.sleep(10)
    programs = {
        "redis-py": [sys.executable, "-c", PYTHON],
        "ioredis": ["node", "-e", CLIENT, str(url.port), url.password],
    }
    clients = {
        name: subprocess.Popen([*machines.entries["app"], *words], stdout=subprocess.PIPE)
        for name, words in programs.items()
    }
    lab.children += clients.values()
    seen = {name: json.loads(client.communicate()[0]) for name, client in clients.items()}
    lab.show()
    lab.figure = str(seen)
    lab.expect(all(it.get("ok", 0) > sum(it.values()) / 2 for it in seen.values()), "most calls of each client succeed")
