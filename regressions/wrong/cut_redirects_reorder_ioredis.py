#!/usr/bin/env python3
"""A client that is moved to another gateway keeps each key's order (docs/guarantees.md), however a proxy cuts its redirects.

ioredis raises a counter three times in one send, and awaits all three. Its host enters maintenance. It gets the first of
their redirects alone, and makes a fourth call before it gets the rest. With --control it gets them together.
IOREDIS names the package.
"""

import itertools

from harness import *

CLIENT = """
const Redis = require(process.env.IOREDIS ?? "ioredis"), net = require("net"), { hostname: host, port, password } = new URL(process.argv[1]);
const client = new Redis.Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
let made = 0;
const call = (place = ++made) => client.incr("counter").then((count) => console.log(place, count), () => console.log(place, 0));
const { push } = net.Socket.prototype;
if (process.argv[2] == "cut") net.Socket.prototype.push = function (bytes) {
  if (!String(bytes).startsWith("-MOVED")) return push.call(this, bytes);
  const cut = bytes.indexOf("\\n") + 1;
  push.call(this, bytes.subarray(0, cut));
  process.nextTick(() => { call(); push.call(this, bytes.subarray(cut)); });
  return true;
};
// Three writes to a socket could leave in three segments.
const burst = () => {
  const sockets = client.nodes().map((node) => node.stream);
  sockets.forEach((it) => it?.cork());
  const calls = Promise.all([call(), call(), call()]);
  sockets.forEach((it) => it?.uncork());
  calls.then(() => setTimeout(burst, 20));
};
client.once("ready", burst);
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3)
    words = ["node", "-e", CLIENT, lab.json("endpoint", "db")["url"], "whole" if "--control" in sys.argv else "cut"]
    lab.children.append(client := subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
    time.sleep(4)
    host = max(lab.get("hosts").values(), key=lambda it: it["clients"] or 0)["name"]
    lab.ebb("maintenance", host, "--for", "10m")
    lab.ebb("wait", "--hosts", host, "--timeout", "40s")
    time.sleep(6)
    client.kill()
    replies = [count for _, count in sorted([*map(int, line.split())] for line in client.stdout)]
    counts = [count for count in replies if count]
    swaps = [pair for pair in itertools.pairwise(counts) if pair[0] > pair[1]]
    lab.figure = f"of {len(replies)} calls, {replies.count(0)} were refused, and these counts swapped: {swaps}"
    lab.expect(counts and replies[-1] and not swaps, "the calls ran in their order, and went on")
