#!/usr/bin/env python3
"""When a slow gateway hands its clients over, each write counts once and in order, awaited or not (L3, L25, L26).

The network of one host of five begins to delay each packet by DELAY seconds. Ebb sidelines its member, and its gateway
hands over. Default clients there send `INCR` on one key each 4 ms, so each reply must be higher than the one before.
With --control nothing is delayed, and `ebb maintenance` causes the hand-over. CLIENTS may be set.
"""

from harness import *
from machines import CONTROL_IP, Machines, run

HOSTS, DELAY = ["a-1", "b-1", "c-1", "d-1", "e-1"], os.environ.get("DELAY", "0.15")
CLIENTS = os.environ.get("CLIENTS", "redis,ioredis").split(",")
# Passes frames between two interfaces, after the delay that it last read.
CABLE = """
import collections, select, socket, sys, time
ends, frames, delay, end = [], collections.deque(), 0, time.monotonic() + 150
for name in sys.argv[1:]:
    ends.append(tap := socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0))
    for option in (263, 15, 1), (263, 23, 1), (1, 33, 32 << 20):  # PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING, SO_RCVBUFFORCE
        tap.setsockopt(*option)
    tap.bind((name, 3))
while time.monotonic() < end:
    for ready in select.select([*ends, sys.stdin], [], [], max(0, frames[0][0] - time.monotonic()) if frames else 1)[0]:
        if ready is sys.stdin:
            delay = float(input())
        else:
            frames.append((time.monotonic() + delay, ends[ready is ends[0]], ready.recv(1 << 17)))
    while frames and frames[0][0] <= time.monotonic():
        _, tap, frame = frames.popleft()
        tap.send(frame)
"""
CLIENT = """
const [kind, url, key] = process.argv.slice(1), {hostname: host, port, password} = new URL(url), library = require(kind);
let isStopped = false;
process.on('SIGTERM', () => { isStopped = true });
(async () => {
  const client = kind == 'redis'
    ? await library.createCluster({rootNodes: [{url}], defaults: {password}}).on('error', () => {}).connect()
    : new library.Cluster([{host, port: +port}], {redisOptions: {password}}).on('error', () => {});
  await client.get(key);
  const calls = [], errors = {}, falls = [];
  while (!isStopped && calls.length < 30000) {
    calls.push(client.incr(key).catch(error => { errors[error.message] = (errors[error.message] || 0) + 1 }));
    // Only a member whose shards are in use is timed.
    if (calls.length % 10 == 0) client.set(`other:${calls.length % 1000}`, '1').catch(() => {});
    await new Promise(done => setTimeout(done, 4));
  }
  const replies = (await Promise.all(calls)).filter(Boolean);
  replies.forEach((reply, n) => reply < replies[n - 1] && falls.push(`${replies[n - 1]} then ${reply}`));
  console.log(JSON.stringify({falls: falls.length, first: falls.slice(0, 3), answered: replies.length, count: +await client.get(key), errors}));
  process.exit();
})();
"""


def ask(what):
    client = Client(url)
    return client.link(client.seed).call("CLUSTER", what)


with Lab() as lab:
    machines = Machines(lab)
    run("ip link set lan address 02:00:00:00:01:01")
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    token = lab.ebb("token", "create", "hosts", "--role", "join", check=False).stdout
    for host in HOSTS:
        (machines.add(host) / "token").write_text(token)
    machines.acquaint()
    for host in HOSTS:
        machines.agent(host)
    lab.until(lambda: len(lab.get("hosts")) == len(HOSTS), 20)
    lab.create(members=5, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    assert lab.until(lambda: len(ask("GATEWAYS")) == 5, 20)
    time.sleep(4)
    slow = ask("SLOTS")[0][2][0]
    number = int(slow.split(b".")[3])

    run("ip link add plug master lan up type veth peer name socket && ip link set socket arp off up")
    words = [sys.executable, "-c", CABLE, f"to{number}", "socket"]
    lab.children.append(cable := subprocess.Popen(words, stdin=subprocess.PIPE, text=True))
    run(f"ip link set to{number} arp off nomaster")
    time.sleep(5)
    lab.converges(30)
    clients = [
        subprocess.Popen(["node", "-e", CLIENT, kind, url, f"count:{n}"], stdout=subprocess.PIPE)
        for n, kind in enumerate(CLIENTS)
    ]
    lab.children += clients
    time.sleep(4)

    if "--control" in sys.argv:
        lab.ebb("maintenance", HOSTS[number - 2], "--for", "10m")
    else:
        print(DELAY, file=cable.stdin, flush=True)
    lab.expect(lab.until(lambda: ask("SLOTS")[0][2][0] != slow, 40), "the map names another gateway")
    time.sleep(12)
    listed = lambda: f"@{slow.decode()}:" in lab.ebb("endpoint", "db", "--all").stdout
    is_slow = "--control" not in sys.argv
    lab.expect(lab.until(lambda: listed() == is_slow, 5), "a slow gateway stays listed, and a sealed one doesn't")
    [client.terminate() for client in clients]
    seen = [json.loads(client.communicate()[0]) for client in clients]
    for kind, it in zip(CLIENTS, seen):
        lab.say(f"{kind}: {it}")
        unsure = sum(count for error, count in it["errors"].items() if "not run" not in error)
        lab.expect(0 <= it["count"] - it["answered"] <= unsure, f"each of {kind}'s writes counts once")
        lab.expect(not it["falls"], f"{kind}'s writes keep their order")
    lab.figure = (
        f"replies that were lower than the one before: {[(kind, it['falls']) for kind, it in zip(CLIENTS, seen)]}"
    )
