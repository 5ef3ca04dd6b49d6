#!/usr/bin/env python3
"""Counts the plain writes that run twice, and those that get an error, when a gateway is lost. Times writes if FAULT is unset.

FAULT is kill, freeze, down (the whole host) or maintenance. Default redis-py and ioredis clients each raise a new key, raise
a key of their own again and again, and set one to the same value.
The figures are in journal/bugs/resend-after-a-gateway-dies.md.
"""

import itertools

import redis
from streams import *

NODE = """
const { hostname: host, port, password } = new URL(process.argv[1]);
const client = new (require("ioredis").Cluster)([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
const say = (way, call) => call.then((it) => console.log(way, it), () => console.log(way, "error"));
let n = 0;
setInterval(() => { say("new", client.incr(`io:${n++}`)); say("counter", client.incr("io")); say("set", client.set("io:set", 1)); }, 20);
"""
FAULT, seen = os.environ.get("FAULT"), collections.Counter()


def note(library, way, reply):
    seen[library, way, "error" if reply == "error" else "twice" if way == "new" and reply != "1" else "ok"] += 1


def caller(way, name):
    client = redis.RedisCluster.from_url(streams.url)
    for n in itertools.count():
        try:
            reply = client.set(name, 1) if way == "set" else client.incr(f"{name}:{n * (way == 'new')}")
        except (redis.RedisError, redis.exceptions.RedisClusterException):
            reply = "error"
        note("redis-py", way, str(reply))


def benchmark(*options):
    words = [
        "redis-benchmark",
        "-p",
        streams.ports[streams.host],
        "--user",
        "proxy",
        "-a",
        Client(streams.url).password,
    ]
    out = subprocess.check_output([*map(str, [*words, "-t", "set", "-r", 100000, "--csv", *options])], text=True)
    _, rate, _, _, median, *_ = out.splitlines()[-1].replace('"', "").split(",")
    return f"{float(rate):.0f}/s, {median} ms"


with Lab() as lab:
    streams = Streams(lab)
    if FAULT:
        lab.ebb("chaos", "slow", *lab.members(), "--disk", "50ms")
        lab.children.append(
            node := subprocess.Popen(["node", "-e", NODE, streams.url], stdout=subprocess.PIPE, text=True)
        )
        threading.Thread(target=lambda: [note("ioredis", *it.split()) for it in node.stdout], daemon=True).start()
        for number, way in enumerate(["new", "counter", "set"] * 4):
            threading.Thread(target=caller, args=(way, f"py:{number}"), daemon=True).start()
        for _ in range(3):
            time.sleep(5)
            host = next(host for host, port in streams.ports.items() if port == streams.ask("SLOTS")[0][2][1])
            if FAULT == "maintenance":
                lab.ebb("maintenance", host, "--for", "8s")
            else:
                lab.ebb("chaos", FAULT, host if FAULT == "down" else f"{host}/gateway")
            time.sleep(8)
            if FAULT == "down":
                lab.ebb("chaos", "revive", host)
                lab.ebb("wait", "db", "--timeout", "30s", check=False)
            lab.ebb("chaos", "heal")
            lab.ebb("chaos", "slow", *lab.members(), "--disk", "50ms")
        time.sleep(5)
        lab.figure = ", ".join(f"{' '.join(kind)} {count}" for kind, count in sorted(seen.copy().items()))
    else:
        shapes = {
            "one": (1, 1, 2000, 8),
            "fifty": (50, 1, 40000, 8),
            "deep": (8, 64, 200000, 8),
            "large": (1, 1, 300, 1 << 18),
        }
        figures = {it: benchmark("-c", c, "-P", p, "-n", n, "-d", d) for it, (c, p, n, d) in shapes.items()}
        lab.figure = f"{figures} at a load of {os.getloadavg()[0]:.0f}"
