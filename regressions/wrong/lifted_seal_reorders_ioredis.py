#!/usr/bin/env python3
"""In a hand-over, each write of a busy default ioredis "counts once and in order" (docs/clients.md).

Six default clients each send an INCR every 4 ms, and await none. Their host enters maintenance, which is ended again as the first is redirected, up to 12 times.
With --control it is ended only once the host is safe to stop. An error is fine.
"""

from harness import *

CLIENT = """
const Redis = require("ioredis"), { hostname: host, port, password } = new URL(process.argv[1]), key = `count:${process.pid}`;
const client = new Redis.Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
let last = 0, order = Promise.resolve();
setTimeout(() => client.once("+node", () => require("fs").writeFileSync(process.argv[2], "")), 3000);
client.once("ready", () => setInterval(() => {
  const call = client.incr(key).catch(() => null);
  order = order.then(() => call).then((count) => {
    if (count && count <= last) console.log(`${count} after ${last}`);
    last = count ?? last;
  });
}, 4));
"""

with Lab() as lab:
    signal.alarm(250)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3)
    url, falls = lab.json("endpoint", "db")["url"], []
    for turn in range(12):
        clients = [
            subprocess.Popen(["node", "-e", CLIENT, url, lab.root / f"moved{turn}"], stdout=subprocess.PIPE, text=True)
            for _ in range(6)
        ]
        lab.children += clients
        time.sleep(4)
        host = max(lab.get("hosts").values(), key=lambda it: it["clients"] or 0)["name"]
        lab.ebb("maintenance", host, "--for", "10m")
        lab.until((lab.root / f"moved{turn}").exists, 4, 0.001)
        if "--control" in sys.argv:
            lab.ebb("wait", "--hosts", host, "--timeout", "40s")
        lab.ebb("maintenance", host, "--for", "0s")
        time.sleep(5)
        for client in clients:
            client.kill()
            falls += client.stdout.read().splitlines()[:1]
        if falls:
            break
    lab.figure = f"in {turn + 1} maintenances, {len(falls)} clients had writes out of order: {falls}"
    lab.expect(not falls, "each write keeps its order")
