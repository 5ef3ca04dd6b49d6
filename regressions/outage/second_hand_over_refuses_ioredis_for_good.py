#!/usr/bin/env python3
"""Promise: in a hand-over a busy default ioredis only pauses, or gets some `UNCERTAIN not run`, and then goes on.

As `hand_over_refuses_a_busy_client_for_good`, with no pause. Syncs take 550 ms. A service's gateway is sealed, and so is the next
just as the service is sent there. The second hand-over overruns, and every call is still refused 15 s after the disks are well again.
`--control` leaves the second maintenance out.
"""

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
ROUNDS, IS_CONTROL = int(os.environ.get("ROUNDS", 2)), "--control" in sys.argv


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
        lab.ebb("chaos", "slow", "all", "--disk", os.environ.get("DISK", "550ms"))
        time.sleep(0.5)
        redirected.clear()
        lab.ebb("maintenance", first, "--for", "10m")
        assert redirected.wait(15)
        if not IS_CONTROL:
            lab.ebb("maintenance", second, "--for", "10m")
        time.sleep(4)
        lab.ebb("chaos", "heal")
        time.sleep(15)
        service.kill()
        last = collections.Counter(it if kind == "error" else kind for kind, it in events[-300:])
        lab.say(f"{first}, then {second}: the last calls were {dict(last)}")
        wrong += not last["ok"]
        lab.ebb("maintenance", first, second, "--for", "0s")
        lab.ebb("wait", "db", "--timeout", "40s")
        time.sleep(1)
    lab.figure = f"the service was refused for good in {wrong} of {ROUNDS} rounds"
    lab.expect(not wrong, "the service goes on")
