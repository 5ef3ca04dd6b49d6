#!/usr/bin/env python3
"""Promise: in a hand-over a busy default ioredis pauses for a second or two, and each write runs once (docs/clients.md, "When a
host is retired"). The gateway answers it within 30 s ("Timeouts").

An ioredis with the manual's `socketTimeout` of 40 s appends 70 numbers a second without awaiting each. Its standby's host is 30 ms
away. Its gateway's host enters maintenance, and the hand-over reaches its cut-off, since the members pause for 4.5 s just then
(CAUSE=watch opens a `WATCH` instead, and CAUSE=pods deletes every pod). A ticket takes longer than the gap between two calls. If the gateway
keeps all replies back until no redirect awaits one, the client times out, and resends writes that had run. `--control` leaves the delay out.
"""

import itertools
import select

from harness import *
from machines import run
from networks import Network

SERVICE = """
const Redis = require("ioredis"), { hostname: host, port, password } = new URL(process.argv[1]);
const client = new Redis.Cluster([{ host, port: +port }], { redisOptions: { password, socketTimeout: 40000 } }).on("error", () => {});
const say = (...it) => console.log(JSON.stringify([Number(process.hrtime.bigint()) / 1e9, ...it]));
process.on("SIGUSR2", () => client.watch("other").catch(() => {}));
let next = 0;
const call = (n) => client.append("log" + n % 16, `${n},`).then(() => say("ok", n), (it) => say("error", it.message));
client.once("ready", () => setInterval(() => call(next++), 14));
"""
CAUSE = os.environ.get("CAUSE", "members")


def relay(devices, delay):
    ends, queue = (
        [socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)) for _ in devices],
        collections.deque(),
    )
    for end, device in zip(ends, devices):
        end.setsockopt(263, 15, 1)  # PACKET_VNET_HDR, so that offloaded checksums pass
        end.setsockopt(263, 23, 1)  # PACKET_IGNORE_OUTGOING
        end.setsockopt(socket.SOL_SOCKET, 33, 16 * MIB)
        end.bind((device, 0))
    print(flush=True)
    while True:
        for end in select.select(ends, [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
            packet = end.recv(1 << 17)
            queue.append((time.monotonic() + delay, ends[1 - ends.index(end)], packet))
        while queue and queue[0][0] <= time.monotonic():
            _, to, packet = queue.popleft()
            to.send(packet)


if sys.argv[1:2] == ["relay"]:
    relay(sys.argv[2:4], float(sys.argv[4]))

with Lab() as lab:
    net = Network(lab, [f"{zone}-1" for zone in "abcde"], ["app"], shards=10)
    words = [*net.entries["app"], "node", "-e", SERVICE, lab.url]
    lab.children.append(service := subprocess.Popen(words, stdout=subprocess.PIPE, text=True, start_new_session=True))
    events = []
    threading.Thread(target=lambda: [events.append(json.loads(it)) for it in service.stdout], daemon=True).start()
    assert lab.until(lambda: len(events) > 100, 20)
    first, second = net.gateway_of("app")
    run("ip link add bridged master lan up type veth peer name relayed && ip link set relayed up")
    words = [
        sys.executable,
        __file__,
        "relay",
        "relayed",
        far := f"to{net.numbers[second]}",
        "0" if "--control" in sys.argv else "0.015",
    ]
    lab.children.append(subprocess.Popen(words, stdout=subprocess.PIPE, start_new_session=True))
    lab.children[-1].stdout.readline()
    run(f"ip link set {far} nomaster")
    time.sleep(3)
    members = [pid for host in net.hosts for pid in net.pids(host, "member")] * (CAUSE == "members")
    if CAUSE == "watch":
        service.send_signal(signal.SIGUSR2)
        time.sleep(0.5)
    lab.ebb("maintenance", first, "--for", "10m")
    began = time.monotonic()
    if CAUSE == "pods":
        lab.ebb("delete", "pods", "--all")
    for pid in members:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(float(os.environ.get("PAUSE", 4.5)))
    for pid in members:
        os.kill(pid, signal.SIGCONT)
    code = lab.ebb("wait", "--hosts", first, "--timeout", "60s", check=False).returncode
    lab.say(f"`ebb wait --hosts {first}` exited {code} after {time.monotonic() - began:.1f} s")
    time.sleep(2)
    lab.until(lambda: events[-1][0] > time.monotonic() - 0.5, 70)
    time.sleep(5)
    service.kill()
    length, start = max((b[0] - a[0], a[0] - began) for a, b in itertools.pairwise([*events, [time.monotonic()]]))
    logs = Client(lab.url, 10).insist([("GET", f"log{n}") for n in range(16)], time.monotonic() + 10)
    logs = [list(map(int, it.split(b",")[:-1])) for it in logs]
    doubled = sum(len(it) - len(set(it)) for it in logs)
    falls = sum(b < a for it in logs for a, b in itertools.pairwise(it))
    lab.say(dict(collections.Counter(it[-60:] for _, kind, it in events if kind == "error")))
    lab.figure = f"no reply for {length:.1f} s, from {start:.1f} s after the maintenance; {doubled} writes ran twice, {falls} falls in order"
    lab.expect(length < 10 and not (doubled or falls), "the client only paused, and each write ran once and in order")
