#!/usr/bin/env python3
"""Stock clients work through a resize (L27): a process that starts after a growth is served by a healthy cluster.

One default ioredis uploads values of 1 MiB, 64 at a time, to disks that sync in 40 ms.
The cluster grows, and a second process with a default
ioredis starts at the same address, and writes one small key now and then. With --control the cluster doesn't grow.
"""

from harness import *

CONNECT = """
const {Cluster} = require('ioredis'), url = new URL(process.argv[1]), end = Date.now() + 1000 * process.argv[2];
const client = new Cluster([{host: url.hostname, port: +url.port}], {redisOptions: {password: url.password}});
const counts = {}, note = what => { counts[what] = (counts[what] || 0) + 1 };
const write = (key, value) => client.set(key, value).then(note, error => note(error.message.slice(0, 110)));
const report = () => { console.log(JSON.stringify(counts)); process.exit() };
client.on('error', () => {});
"""
UPLOADER = """
const value = Buffer.alloc(1 << 20, 'x');
const upload = async lane => { for (let n = 0; n < 5000 && Date.now() < end; n++) await write(`blob:${lane}`, value) };
process.on('SIGTERM', report);
Promise.all([...Array(64).keys()].map(upload)).then(report);
"""
NEIGHBOUR = """
(async () => {
  for (let n = 0; n < 100 && Date.now() < end; n++) {
    const began = Date.now();
    await write('small', n);
    counts.longestMs = Math.max(counts.longestMs || 0, Date.now() - began);
    await new Promise(done => setTimeout(done, 1000));
  }
})().then(report);
"""


def node(program, seconds):
    lab.children.append(subprocess.Popen(["node", "-e", CONNECT + program, url, str(seconds)], stdout=subprocess.PIPE))
    return lab.children[-1]


def own_gateway():
    client = Client(url)
    return client.link(client.seed).call("CLUSTER", "SLOTS")[0][2][1]


with Lab() as lab:
    # Doubling a cluster gives half of all addresses another gateway, and this is one of them.
    subprocess.run(
        ["ip", "route", "change", "local", "127.0.0.1", "dev", "lo", "table", "local", "src", "127.0.0.2"], check=True
    )
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    time.sleep(2)
    before, uploader = own_gateway(), node(UPLOADER, 130)
    time.sleep(2)
    if "--control" not in sys.argv:
        lab.ebb("scale", "db", "--members", 6)
    lab.converges(60)
    lab.ebb("chaos", "slow", *lab.members(), "--disk", "40ms")
    time.sleep(2)
    lab.say(f"the gateway for this address was {before}, and is {own_gateway()}")
    seen = json.loads(node(NEIGHBOUR, 35).communicate()[0])
    lab.show()
    uploader.terminate()
    lab.say(f"the uploader got {json.loads(uploader.communicate()[0])}")
    lab.expect(seen.get("OK", 0) >= 5, "the second process gets at least 5 writes done in 35 s")
    lab.figure = f"it got {seen}"
