#!/usr/bin/env python3
"""Promise: in a hand-over each write of a busy default ioredis runs once, and in order (docs/clients.md, "When a host is retired").

Services append 0, 1, 2 and so on to four keys, without awaiting each, and have a WATCH open, so their hand-over reaches its cut-off.
Their gateway's host enters maintenance, and the next gateway's as soon as `ebb wait --hosts` has returned, as in a rolling maintenance.
Nothing dies, pauses or is slow. It fails in some rounds. `--control` leaves the second maintenance out.
"""

import itertools

from harness import *

SERVICE = """
const [kind, url, key] = process.argv.slice(1), Redis = require(kind), { hostname: host, port, password } = new URL(url);
const client = new Redis.Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
let next = 0;
setInterval(() => { const n = next++; client.append(key + n % 4, `${n},`).then(() => console.log(n), () => {}); }, 8);
(async () => { for (;;) try {
  await client.watch(key + "w");
  await new Promise((done) => setTimeout(done, 3800 + Math.random() * 2200));
  await client.multi().incr(key + "w").exec();
} catch { await new Promise((done) => setTimeout(done, 50)); } })();
"""
ROUNDS, KINDS = int(os.environ.get("ROUNDS", 14)), ["ioredis", "ioredis-5"] * 4

with Lab() as lab:
    signal.alarm(280)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=8)
    lab.url = lab.json("endpoint", "db")["url"]
    served = lambda host: json.loads((host / "gateway/served.json").read_text())["clusters"]["db"]["port"]
    hosts, wrong = {served(it): it.name for it in (lab.home / "hosts").iterdir()}, 0
    for turn in range(ROUNDS):
        services = {}
        for place, kind in enumerate(KINDS):
            key = f"{turn}:{place}:{kind}:"
            with (lab.root / key).open("w") as out:
                services[key] = subprocess.Popen(
                    ["node", "-e", SERVICE, kind, lab.url, key], stdout=out, start_new_session=True
                )
        lab.children += services.values()
        assert lab.until(lambda: all((lab.root / key).stat().st_size > 200 for key in services), 20)
        client = Client(lab.url, 10)
        first, second = (hosts[it[1]] for it in client.link(client.seed).call("CLUSTER", "SLOTS")[0][2:4])
        lab.ebb("maintenance", first, "--for", "10m")
        lab.ebb("wait", "--hosts", first, "--timeout", "20s")
        if "--control" not in sys.argv:
            lab.ebb("maintenance", second, "--for", "10m")
        time.sleep(6.5)
        falls = []
        for key, service in services.items():
            service.kill()
            acknowledged = set(map(int, (lab.root / key).read_text().split()))
            for value in client.insist([("GET", f"{key}{n}") for n in range(4)], time.monotonic() + 10):
                log = [n for n in map(int, value.split(b",")[:-1]) if n in acknowledged]
                falls += [f"{key} {a} ran before {b}" for a, b in itertools.pairwise(log) if b <= a][:1]
        lab.say(f"{first}, then {second}: out of order {falls[::4]}")
        wrong += bool(falls)
        lab.ebb("maintenance", first, second, "--for", "0s")
        time.sleep(2)
    lab.figure = f"acknowledged writes changed their order in {wrong} of {ROUNDS} rounds"
    lab.expect(not wrong, "each write ran once, and in order")
