#!/usr/bin/env python3
"""Each library of docs/clients.md, with default settings, keeps a key's order, scans each key once, counts about right, applies a
write at most once in a stall, and finds another gateway when its own has gone.

The clients stay connected through a growth, a shrink, a 7 s stall of every member, and the loss of their gateway's host while
they are idle. --control leaves all of that out. CLIENTS may name some of them. Run `regressions/install-libraries` first.

A client answers each line of its input with one line, which is `failed: ...` after an error:
    incr KEY        the new value
    pay KEY         anything, once it has set the key to `pending` and then, without waiting, to `paid`
    scan PATTERN    the keys
    count -         their number
"""

import concurrent.futures
import select

from harness import *

HERE = pathlib.Path(__file__).resolve().parents[1] / "support/libraries"
PROGRAMS = {
    "redis-py": [sys.executable, HERE / "client.py", "blocking"],
    "asyncio": [sys.executable, HERE / "client.py", "asyncio"],
    "valkey-glide": [sys.executable, HERE / "client.py", "glide"],
    "ioredis": ["node", HERE / "client.js", "ioredis"],
    "ioredis-5": ["node", HERE / "client.js", "ioredis-5"],
    "node-redis": ["node", HERE / "client.js", "redis"],
    "redis-rs": [pathlib.Path(EBB).parent / "examples/library_client"],
    "redisc": ["env", "GO111MODULE=off", "GOPATH=/usr/share/gocode", "go", "run", HERE / "client.go"],
    "redis-rb": ["ruby", HERE / "client.rb"],
    "phpredis": ["php", HERE / "client.php", "phpredis"],
    "predis": ["php", HERE / "client.php", "predis"],
}
NAMES = os.environ.get("CLIENTS", ",".join(PROGRAMS)).split(",")
KEPT = {"kept:*": [f"kept:{n}" for n in range(3000)], "{tag}*": [f"{{tag}}{n}" for n in range(50)]}


def ask(name, line):
    print(line, file=clients[name].stdin, flush=True)
    assert select.select([clients[name].stdout], [], [], 40)[0], f"{name} hangs at `{line}`"
    return clients[name].stdout.readline().strip()


def each(work):
    return dict(zip(NAMES, threads.map(work, NAMES)))


def read(keys):
    return Client(url).insist([("GET", key) for key in keys], time.monotonic() + 20)


def check(stage):
    def pay(name):
        keys = [f"{name}:{stage}:{n}" for n in range(100)]
        errors = {reply for key in keys if (reply := ask(name, f"pay {key}")).startswith("failed")}
        return errors or set(read(keys)) - {b"paid"}

    def scan(name):
        found = {pattern: ask(name, f"scan {pattern}") for pattern in KEPT}
        wrong = (keys for pattern, keys in found.items() if sorted(keys.split()) != sorted(KEPT[pattern]))
        return [f"{len(keys.split())}: {keys[:80]}" for keys in wrong]

    def count(name):
        reply = ask(name, "count -")
        return reply * (not reply.isdigit() or abs(int(reply) - total) > total // 10)

    checked.append(stage)
    total = sum(map(len, KEPT.values())) + 100 * len(NAMES) * len(checked)
    for step in [pay, scan, count]:
        wrong = {name: what for name, what in each(step).items() if what}
        lab.expect(not wrong, f"{stage}: every client's `{step.__name__}` is right {wrong or ''}")


def stall():
    lab.ebb("chaos", "freeze", *lab.members())
    replies = threads.map(lambda name: ask(name, f"incr {name}"), NAMES)
    time.sleep(7)
    lab.ebb("chaos", "heal")
    lab.say(f"in the stall they got { ({name: reply[:40] for name, reply in zip(NAMES, replies)}) }")
    lab.converges(30)
    counts = dict(zip(NAMES, map(int, read(NAMES))))
    lab.expect(max(counts.values()) <= 2, f"each client's two INCRs count at most twice {counts}")


def lose_gateway():
    seed = Client(url)
    port = seed.link(seed.seed).call("CLUSTER", "SLOTS")[0][2][1]
    files = lab.home.glob("hosts/*/gateway/served.json")
    [host] = [it.parts[-3] for it in files if json.loads(it.read_text())["clusters"]["db"]["port"] == port]
    lab.ebb("chaos", "down", host)
    began = time.monotonic()

    def recover(name):
        works = lab.until(lambda: ask(name, f"incr {name}").isdigit(), 30)
        return round(time.monotonic() - began, 1) if works else None

    seconds = each(recover)
    lab.expect(None not in seconds.values(), f"every client finds another gateway, in {seconds} s")
    time.sleep(3)


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2")
    lab.create(members=4, coordinators=3, shards=16)
    url, threads, checked = lab.json("endpoint", "db")["url"], concurrent.futures.ThreadPoolExecutor(len(NAMES)), []
    writes = [("SET", key, 1) for keys in KEPT.values() for key in keys]
    assert set(Client(url).insist(writes, time.monotonic() + 20)) == {"OK"}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    clients = {name: subprocess.Popen([*PROGRAMS[name], url], **pipes) for name in NAMES}
    lab.children += clients.values()
    first = each(lambda name: ask(name, f"incr {name}"))
    lab.expect(set(first.values()) == {"1"}, f"every client connects {first}")
    check("new")
    if "--control" not in sys.argv:
        for members in [8, 5]:
            lab.scale(members)
            lab.converges(40, members)
        check("resized")
        stall()
        lose_gateway()
        check("moved")
    lab.figure = f"{len(NAMES)} clients were checked {len(checked)} times"
