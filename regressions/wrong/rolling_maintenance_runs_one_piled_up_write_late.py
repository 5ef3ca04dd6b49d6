#!/usr/bin/env python3
"""In a hand-over, a redirected write that a later one has overtaken gets `UNCERTAIN not run` (docs/guarantees.md).

Default ioredis clients append numbers without awaiting each, some in pipelines of 300. Their gateway's host enters maintenance while the
members pause for 4.5 s. The next gateway's host enters maintenance within 0.5 s of `ebb wait --hosts`. `--control` leaves that out.
"""

# Expected to fail: on a crowded machine, in about one round of eight, a write runs behind thousands of later ones.
import itertools

from harness import *
from networks import Network

SERVICE = """
const [url, key] = process.argv.slice(1), Redis = require("ioredis"), { hostname: host, port, password } = new URL(url);
const client = new Redis.Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
const append = (to, n) => to.append(`{${key}}${n % 4}`, `${n},`);
let next = 0, tick = 0;
client.get("x").then(() => setInterval(() => {
  const numbers = Array.from({ length: tick++ % 20 ? 1 : 300 }, () => next++);
  if (numbers.length == 1) return append(client, numbers[0]).then(() => console.log(numbers[0]), () => {});
  numbers.reduce(append, client.pipeline()).exec()
    .then((replies) => replies.forEach(([error], i) => error || console.log(numbers[i])), () => {});
}, 10));
"""


def is_in_order(key: str) -> bool:
    acknowledged = set((lab.root / key).read_bytes().split(b"\n")[:-1])
    values = Client(lab.url, 10).insist([("GET", f"{{{key}}}{n}") for n in range(4)], time.monotonic() + 15)
    logs = [[int(n) for n in value.split(b",") if n in acknowledged] for value in values]
    return sum(map(len, logs)) == len(acknowledged) and all(a < b for log in logs for a, b in itertools.pairwise(log))


def play(keys: list[str]) -> bool:
    services = [
        subprocess.Popen([*net.entries["app"], "node", "-e", SERVICE, lab.url, key], stdout=(lab.root / key).open("w"))
        for key in keys
    ]
    lab.children += services
    assert lab.until(lambda: all((lab.root / key).stat().st_size > 3000 for key in keys), 20)
    first, second = net.gateway_of("app")
    members = [pid for host in net.hosts for pid in net.pids(host, "member")]
    lab.ebb("maintenance", first, "--for", "10m")
    [os.kill(pid, signal.SIGSTOP) for pid in members]
    time.sleep(4.5)
    [os.kill(pid, signal.SIGCONT) for pid in members]
    lab.ebb("wait", "--hosts", first, "--timeout", "25s")
    if "--control" not in sys.argv:
        time.sleep(random.uniform(0, 0.5))
        lab.ebb("maintenance", second, "--for", "10m", check=False)
    time.sleep(6)
    [service.kill() for service in services]
    lab.ebb("maintenance", first, second, "--for", "0s")
    lab.converges(30)
    return all(map(is_in_order, keys))


with Lab() as lab:
    signal.alarm(285)
    net, end, rounds = Network(lab, [f"{zone}-1" for zone in "abcde"], ["app"], shards=10), time.monotonic() + 220, []
    while time.monotonic() < end and all(rounds):
        time.sleep(2)
        rounds.append(play([f"{len(rounds)}.{n}" for n in range(4)]))
    lab.figure = f"{rounds.count(False)} of {len(rounds)} rounds had a write out of order"
    lab.expect(all(rounds), "each acknowledged write runs once, and in order")
