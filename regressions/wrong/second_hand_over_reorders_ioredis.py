#!/usr/bin/env python3
"""Promise: in a hand-over each write of a busy default ioredis runs once, and in order (docs/clients.md, "When a host is retired").
Pipelines keep each key's order through moves between gateways (docs/guarantees.md, 3).

A service appends 0, 1, 2 and so on to four keys, without awaiting each. Syncs take 300 ms. Its gateway's host enters maintenance,
and so does the next gateway's just as it is sent there. Nothing dies or pauses. The first gateway still holds earlier calls behind
its pilot. The second runs later ones, or passes them on, without waiting for those: see `is_being_sealed` in connection/gate.rs.
`--control` lets the first hand-over end before the second begins.
"""

import itertools

from harness import *

SERVICE = """
const Redis = require("ioredis"), [url, key] = process.argv.slice(1), { hostname: host, port, password } = new URL(url);
const client = new Redis.Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
const say = (...it) => console.log(JSON.stringify(it));
client.on("+node", (node) => say("node", node.options.port));
client.on("refresh", () => say("map", client.nodes().map((it) => it.options.port)));
let next = 0;
setInterval(() => { const n = next++; client.append(key + n % 4, `${n},`).then(() => say("ok", n), (it) => say("error", it.message)); }, 10);
"""
ROUNDS, IS_CONTROL = int(os.environ.get("ROUNDS", 4)), "--control" in sys.argv


def listen(service, events):
    for line in service.stdout:
        events.append(json.loads(line))
        if events[-1][0] == "node":
            redirected.set()


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=10)
    lab.url = lab.json("endpoint", "db")["url"]
    served = lambda host: json.loads((host / "gateway/served.json").read_text())["clusters"]["db"]["port"]
    hosts, wrong, redirected = {served(it): it.name for it in (lab.home / "hosts").iterdir()}, 0, threading.Event()
    for key in (f"log:{n}:" for n in range(ROUNDS)):
        service = subprocess.Popen(
            ["node", "-e", SERVICE, lab.url, key], stdout=subprocess.PIPE, text=True, start_new_session=True
        )
        lab.children.append(service)
        threading.Thread(target=listen, args=(service, events := []), daemon=True).start()
        assert lab.until(lambda events=events: len(events) > 40, 20)
        client = Client(lab.url, 10)
        first, second = (hosts[it[1]] for it in client.link(client.seed).call("CLUSTER", "SLOTS")[0][2:4])
        lab.ebb("chaos", "slow", "all", "--disk", "300ms")
        time.sleep(0.5)
        redirected.clear()
        lab.ebb("maintenance", first, "--for", "10m")
        assert redirected.wait(15)
        time.sleep(5 * IS_CONTROL)
        lab.ebb("maintenance", second, "--for", "10m")
        time.sleep(4)
        lab.ebb("chaos", "heal")
        time.sleep(2)
        service.kill()
        acknowledged, falls, doubled = {it for kind, it in events if kind == "ok"}, [], 0
        for value in client.insist([("GET", f"{key}{n}") for n in range(4)], time.monotonic() + 10):
            log = [n for n in map(int, value.split(b",")[:-1]) if n in acknowledged]
            doubled += len(log) - len(set(log))
            falls += [f"{a} ran before {b}" for a, b in itertools.pairwise(log) if b <= a]
        maps = [sorted(hosts[port] for port in it if port in hosts) for kind, it in events if kind == "map"]
        errors = sum(kind == "error" for kind, _ in events)
        lab.say(f"{first}, then {second}: {errors} errors, {doubled} doubled, out of order {falls[:3]}, maps {maps}")
        wrong += bool(falls)
        lab.ebb("maintenance", first, second, "--for", "0s")
        lab.ebb("wait", "db", "--timeout", "40s")
        time.sleep(1)
    lab.figure = f"acknowledged writes changed their order in {wrong} of {ROUNDS} rounds"
    lab.expect(not wrong, "each write ran once, and in order")
