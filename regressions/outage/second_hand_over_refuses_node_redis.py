#!/usr/bin/env python3
"""In a hand-over a busy default node-redis only pauses (docs/clients.md, "When a host is retired").

A node-redis and an ioredis service share an address, and each increments a key of its own without awaiting each call. Their gateway's
host enters maintenance, and the next gateway's 2.3 s later. Nothing dies, pauses or is slow. `--control` leaves the second one out.
"""

# Expected to fail: the bug is open.
from streams import *

SERVICE = """
const [kind, url] = process.argv.slice(1), library = require(kind), { hostname: host, port, password } = new URL(url);
(async () => {
  const client = kind == "redis"
    ? await library.createCluster({ rootNodes: [{ url }], defaults: { password } }).on("error", () => {}).connect()
    : new library.Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
  setInterval(() => client.incr(kind).then(() => console.log("OK"), (error) => console.log(error.message)), 8);
})();
"""
ROUNDS = int(os.environ.get("ROUNDS", 4))

with Lab() as lab:
    streams, failed = Streams(lab), 0
    for turn in range(ROUNDS):
        outs = {kind: lab.root / f"{kind}{turn}" for kind in ["redis", "ioredis"]}
        for kind, out in outs.items():
            words = ["node", "-e", SERVICE, kind, streams.url]
            lab.children.append(subprocess.Popen(words, stdout=out.open("w"), start_new_session=True))
        assert lab.until(lambda: all(out.stat().st_size > 600 for out in outs.values()), 20)
        lab.ebb("maintenance", streams.host, "--for", "10m")
        time.sleep(2.3)
        if "--control" not in sys.argv:
            lab.ebb("maintenance", streams.standby, "--for", "10m")
        time.sleep(7)
        [it.kill() for it in lab.children]
        errors = collections.Counter(
            f"{kind}: {line}" for kind, out in outs.items() for line in out.read_text().splitlines() if line != "OK"
        )
        lab.say(dict(errors))
        failed += bool(errors)
        lab.ebb("maintenance", streams.host, streams.standby, "--for", "0s")
        time.sleep(5)
    lab.figure = f"calls failed in {failed} of {ROUNDS} rounds"
    lab.expect(not failed, "they only pause")
