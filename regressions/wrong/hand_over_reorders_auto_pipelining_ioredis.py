#!/usr/bin/env python3
"""Promise: a client that is moved to another gateway keeps each key's order (docs/guarantees.md, 3).

An ioredis with `enableAutoPipelining` appends 0, 1, 2 and so on to four keys, without awaiting each, while syncs take 400 ms. Its
gateway's host enters maintenance. The library keeps one queue for each set of nodes in its map, so calls that are queued under the
old map can leave after later ones (by reading). About one round in five fails. `--control` has no maintenance.
"""

# Expected to fail: the bug is open.
import itertools

from harness import *

SERVICE = """
const Redis = require("ioredis"), [url, key] = process.argv.slice(1), { hostname: host, port, password } = new URL(url);
const client = new Redis.Cluster([{ host, port: +port }], { enableAutoPipelining: true, redisOptions: { password } }).on("error", () => {});
let next = 0;
const call = (n) => client.append(key + n % 4, `${n},`).then(() => console.log(n), () => {});
client.once("ready", () => setInterval(() => call(next++), 8));
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=10)
    lab.url, wrong = lab.json("endpoint", "db")["url"], 0
    served = lambda host: json.loads((host / "gateway/served.json").read_text())["clusters"]["db"]["port"]
    hosts = {served(it): it.name for it in (lab.home / "hosts").iterdir()}
    lab.ebb("chaos", "slow", "all", "--disk", "400ms")
    for key in (f"log:{n}:" for n in range(6)):
        output = lab.root / key
        lab.children.append(
            service := subprocess.Popen(
                ["node", "-e", SERVICE, lab.url, key], stdout=output.open("w"), start_new_session=True
            )
        )
        assert lab.until(lambda: output.stat().st_size > 300, 20)
        client = Client(lab.url, 10)
        host = hosts[client.link(client.seed).call("CLUSTER", "SLOTS")[0][2][1]]
        if "--control" not in sys.argv:
            lab.ebb("maintenance", host, "--for", "10m")
        time.sleep(6)
        service.kill()
        acknowledged, falls = set(map(int, output.read_text().split())), []
        for value in client.insist([("GET", f"{key}{n}") for n in range(4)], time.monotonic() + 10):
            log = [n for n in map(int, value.split(b",")[:-1]) if n in acknowledged]
            falls += [f"{a} ran before {b}" for a, b in itertools.pairwise(log) if b <= a]
        lab.say(f"{host}: {len(acknowledged)} acknowledged, out of order {falls[:3]}")
        wrong += bool(falls)
        lab.ebb("maintenance", host, "--for", "0s")
        time.sleep(3)
    lab.figure = f"acknowledged writes changed their order in {wrong} of 6 rounds"
    lab.expect(not wrong, "each write ran once, and in order")
