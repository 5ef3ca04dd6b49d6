#!/usr/bin/env python3
"""Promise: a client that is moved to another gateway keeps each key's order, and a redirected command that a later one has
overtaken gets `UNCERTAIN not run` (docs/guarantees.md, 3).

A default ioredis appends 0, 1, 2 and so on to four keys, each millisecond, without awaiting each. It has a `WATCH` open (or, with
CAUSE=disks, syncs are slow), so the hand-over from its gateway A reaches its cut-off. Meanwhile the successor B enters maintenance too. If A keeps its
redirects back while calls come more often than tickets, those that leave together name B and then C, and the later calls run first.
`--control` begins the second maintenance once the client has moved.
"""

import itertools

from harness import *

SERVICE = """
const Redis = require("ioredis"), [url, key] = process.argv.slice(1), { hostname: host, port, password } = new URL(url);
const client = new Redis.Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
const say = (...it) => console.log(JSON.stringify([Number(process.hrtime.bigint()) / 1e9, ...it]));
client.on("refresh", () => say("map", client.nodes().map((it) => it.options.port)));
client.on("+node", (node) => say("node", node.options.port));
process.on("SIGUSR2", () => client.watch("other").catch(() => {}));
let next = 0, rest = 0;
process.stdin.on("data", () => (rest = 30));
const call = (n) => client.append(key + n % 4, `${n},`).then(() => say("ok", n), (it) => say("error", it.message));
client.once("ready", () => setInterval(() => rest-- > 0 || call(next++), 1));
"""
ROUNDS, CAUSE = int(os.environ.get("ROUNDS", 4 if "--control" in sys.argv else 14)), os.environ.get("CAUSE", "watch")
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}


def listen(service, events):
    for line in service.stdout:
        events.append(json.loads(line))


with Lab() as lab:
    signal.alarm(270)
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=10, shards=16)
    lab.url = lab.json("endpoint", "db")["url"]
    served = lambda host: json.loads((host / "gateway/served.json").read_text())["clusters"]["db"]["port"]
    hosts, wrong = {served(it): it.name for it in (lab.home / "hosts").iterdir()}, 0
    for key in (f"log:{n}:" for n in range(ROUNDS)):
        words = ["node", "-e", SERVICE, lab.url, key]
        lab.children.append(service := subprocess.Popen(words, **PIPES, text=True, start_new_session=True))
        threading.Thread(target=listen, args=(service, events := []), daemon=True).start()
        assert lab.until(lambda: len(events) > 300, 20)
        client = Client(lab.url, 10)
        first, second = (hosts[it[1]] for it in client.link(client.seed).call("CLUSTER", "SLOTS")[0][2:4])
        if CAUSE == "watch":
            service.send_signal(signal.SIGUSR2)
        else:
            lab.ebb("chaos", "slow", "all", "--disk", "1800ms")
        time.sleep(0.5)
        lab.ebb("maintenance", first, "--for", "10m")
        began = time.monotonic()
        has_moved = lambda: any(kind == "map" and at > began for at, kind, _ in events)
        time.sleep(3.8)
        lab.ebb("chaos", "heal")
        if "--control" in sys.argv:
            lab.until(has_moved, 25)
            time.sleep(6)
        time.sleep(max(0, began + (4 if CAUSE == "watch" else 4.6) - time.monotonic()))
        lab.ebb("maintenance", second, "--for", "10m")
        if "LIFT" in os.environ:
            time.sleep(0.3)
            lab.ebb("maintenance", second, "--for", "0s")
            time.sleep(float(os.environ["LIFT"]))
        time.sleep(float(os.environ.get("REST", 0.15)))
        print(file=service.stdin, flush=True)
        lab.until(has_moved, 25)
        time.sleep(6)
        service.kill()
        acknowledged, falls, doubled = {it for _, kind, it in events if kind == "ok"}, [], 0
        for value in client.insist([("GET", f"{key}{n}") for n in range(4)], time.monotonic() + 10):
            log = [n for n in map(int, value.split(b",")[:-1]) if n in acknowledged]
            doubled += len(log) - len(set(log))
            falls += [f"{a} ran before {b}" for a, b in itertools.pairwise(log) if b <= a]
        since = [(round(at - began, 1), kind, it) for at, kind, it in events if at > began]
        silences = [(a[0], b[0]) for a, b in itertools.pairwise(since) if b[0] - a[0] > 1]
        name = lambda port: hosts.get(port) or f"{hosts.get(port - 11)} unlisted"
        nodes = [
            (at, name(it) if kind == "node" else list(map(name, it)))
            for at, kind, it in since
            if kind in ("node", "map")
        ]
        lab.say(
            f"{first}, then {second}: {doubled} doubled, out of order {falls[:2]}, silent {silences}, told of {nodes}"
        )
        lab.say(dict(collections.Counter(it[-50:] for _, kind, it in since if kind == "error")))
        wrong += bool(falls or doubled)
        lab.ebb("maintenance", first, second, "--for", "0s")
        lab.ebb("wait", "db", "--timeout", "40s")
        time.sleep(1)
        if wrong == 2:
            break
    lab.figure = f"acknowledged writes changed their order in {wrong} of {int(key.split(':')[1]) + 1} rounds"
    lab.expect(not wrong, "each write ran once, and in order")
