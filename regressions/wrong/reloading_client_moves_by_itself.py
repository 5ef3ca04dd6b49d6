#!/usr/bin/env python3
"""One client's writes to a key keep their order while no connection breaks (docs/guarantees.md), also if it loads maps on a timer.

An ioredis client with `slotsRefreshInterval` streams INCRs, and awaits none. Its gateway's host is in maintenance when it connects, and then
comes back, so that its next map names that one. The keys' primary stalls just then. Its replies must rise one by one.
--control leaves the host in maintenance.
"""

from harness import *

APP = """
const url = new URL(process.argv[1]);
const client = new (require('ioredis').Cluster)([{host: url.hostname, port: +url.port}], {
  slotsRefreshInterval: 1000, redisOptions: {password: url.password}});
let sent = 0, wrong = 0, failed = 0;
client.on('ready', () => setInterval(() => { for (let n = 0; n < 5; n++) {
  const number = ++sent;
  client.incr(process.argv[2]).then(count => wrong += count != number, () => failed++);
}}, 1));
setInterval(() => console.log(JSON.stringify({sent, wrong, failed, node: client.slots[0]?.[0]})), 1000);
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5)
    seed = Client(url := lab.json("endpoint", "db")["url"])
    shown = lambda: seed.link(seed.seed).call("CLUSTER", "SLOTS")[0][2][1]
    first = shown()
    host = next(log.parts[-3] for log in lab.home.glob("hosts/*/gateway/log") if f":{first}" in log.read_text())
    lab.ebb("maintenance", host, "--for", "5m")
    assert lab.until(lambda: shown() != first, 10)
    apps = [subprocess.Popen(["node", "-e", APP, url, f"{{06S}}{n}"], stdout=subprocess.PIPE) for n in range(4)]
    lab.children += apps
    after = lambda seconds: [[json.loads(app.stdout.readline()) for _ in range(seconds)][-1] for app in apps]
    lab.say(after(3))
    if "--control" not in sys.argv:
        lab.ebb("maintenance", host, "--for", "0s")
    assert "--control" in sys.argv or lab.until(lambda: shown() == first, 10, 0.01)
    # The keys are in slot 0.
    lab.ebb("chaos", "freeze", lab.json("shards", "db")[0]["primary"])
    time.sleep(1.5)
    lab.ebb("chaos", "heal")
    lab.say(ends := after(8))
    lab.figure = ", ".join(f"{sum(end[kind] for end in ends)} {kind}" for kind in ["sent", "wrong", "failed"])
    lab.expect(not any(end["wrong"] or end["failed"] for end in ends), "every reply is the next number")
