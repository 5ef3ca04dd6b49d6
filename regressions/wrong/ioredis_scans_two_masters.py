#!/usr/bin/env python3
"""A scan that ioredis begins between a redirect and its next map gives each key once, or fails (docs/clients.md)."""

from streams import *

CLIENT = """
const { Cluster } = require("ioredis"), { hostname: host, port, password } = new URL(process.argv[1]);
const client = new Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
const scan = () => Promise.all(client.nodes("master").map((node) => node.scanStream().toArray())).then((pages) => pages.flat(2).length, () => "failed");
client.handleError = async function (...words) {
  Cluster.prototype.handleError.call(this, ...words);
  console.log(await scan());
  setTimeout(() => scan().then(console.log).then(process.exit), 2000);
};
client.get("key").then(() => setInterval(() => client.get("key"), 50, console.log("begun")));
"""

with Lab() as lab:
    streams = Streams(lab)
    Client(streams.url).insist([("SET", f"k{number}", 1) for number in range(100)], time.monotonic() + 20)
    lab.children.append(
        client := subprocess.Popen(["node", "-e", CLIENT, streams.url], stdout=subprocess.PIPE, text=True)
    )
    assert client.stdout.readline() == "begun\n"
    lab.ebb("maintenance", streams.host, "--for", "10m")
    first, second = client.communicate(timeout=30)[0].split()
    lab.figure = f"two scans of 100 keys: {first}, {second}"
    lab.expect(first in ["100", "failed"] and second == "100", "no key comes twice")
