#!/usr/bin/env python3
"""A library's connection that closed with a watch stops a transaction that writes and has no watch, for 30 s (docs/clients.md#watch).

Two default ioredis clients each run WATCH stock, GET stock, and DECR stock in a MULTI if there is any. Each has a TCP proxy, which takes 8 s
to restart: the first's at 0 s, and the second's at 27 s. The first is refused at 28 s, starts again, and takes the last item.
The second sends its EXEC at 43 s, 16 s after its connection ended. With --control the first one's proxy stays up.
"""

from harness import *

CLIENT = """
const Redis = require("ioredis"), net = require("node:net"), { setTimeout: sleep } = require("node:timers/promises");
const { hostname: host, port, password } = new URL(process.argv[2]);
function buyer(own) {
  const sockets = [];
  const proxy = net.createServer((near) => {
    const far = net.connect(+port, host);
    sockets.push(...[near, far].map((socket) => socket.on("error", () => {})));
    near.pipe(far).pipe(near);
  }).listen(own, host);
  const client = new Redis({ host, port: own, username: "proxy", password }).on("error", () => {});
  return {
    client,
    restartProxy() {
      proxy.close();
      sockets.splice(0).forEach((socket) => socket.end());
      setTimeout(() => proxy.listen(own, host), 8000);
    },
    look: () => client.watch("stock").then(() => client.get("stock")),
    buy: () => client.multi().decr("stock").exec().then(console.error, (error) => console.error(error.message)),
  };
}
(async () => {
  const [first, second] = [buyer(6001), buyer(6002)];
  await first.client.set("stock", 1);
  await first.look();
  if (process.argv[1] == "False") first.restartProxy();
  await sleep(27000);
  await second.look();
  second.restartProxy();
  await sleep(1000);
  do await first.buy(); while (await first.look() > 0);
  await first.client.unwatch();
  await sleep(15000);
  await second.buy();
  console.log(await first.client.get("stock"));
  process.exit(0);
})();
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    words = ["node", "-e", CLIENT, str("--control" in sys.argv), lab.json("endpoint", "db")["url"]]
    stock = int(subprocess.check_output(words, timeout=90))
    lab.figure = f"the stock is {stock}"
    lab.expect(stock == 0, "the last item is sold once")
