#!/usr/bin/env python3
"""`UNCERTAIN not run` means that no write happened (docs/clients.md, What an error means).

Default ioredis takes 10 from a balance under `WATCH`, and starts again only at an abort or `UNCERTAIN not run`, as the manual says.
Its connection is reset before the replies to its transaction reach it. With --control it isn't.
"""

import select
import struct

from harness import *

PAY = """
const [port, password, key] = process.argv.slice(1);
const client = new (require("ioredis"))({ host: "127.0.0.1", port, username: "proxy", password });
client.on("error", () => {});
(async () => {
  for (let first = true; ; first = false) {
    await client.watch(key);
    const balance = await client.get(key);
    if (first) { console.log("read"); await new Promise((go) => process.stdin.once("data", go)); }
    const outcome = await client.multi().set(key, balance - 10).exec().catch((error) => error.message);
    console.log(JSON.stringify(outcome));
    if (outcome && !String(outcome).includes("UNCERTAIN not run")) process.exit();
  }
})();
"""


def relay(server, address, cut):
    """Resets both sides of a connection once `cut(is_reply)` says so, which it asks before a reply and after a request."""

    def carry(near):
        with near, socket.create_connection(address) as far:
            while data := (side := select.select([near, far], [], [])[0][0]).recv(1 << 20):
                if side is near:
                    far.sendall(data)
                if cut(side is far):
                    for each in near, far:
                        each.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    far.close()
                    time.sleep(0.05)
                    return
                if side is far:
                    near.sendall(data)

    while True:
        threading.Thread(target=carry, args=[server.accept()[0]], daemon=True).start()


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    seed, armed, twice = Client(lab.json("endpoint", "db")["url"]), [], 0
    server = socket.create_server(("127.0.0.1", 0))
    cut = lambda is_reply: is_reply and armed and (time.sleep(0.2) or armed.pop())
    threading.Thread(target=relay, args=[server, seed.seed, cut], daemon=True).start()
    for key in map("balance:{}".format, range(10)):
        seed.call("SET", key, 100)
        words = ["node", "-e", PAY, str(server.getsockname()[1]), seed.password, key]
        lab.children.append(payer := subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        payer.stdout.readline()
        armed += [True] * ("--control" not in sys.argv)
        lab.say(payer.communicate("\n", 20)[0].splitlines())
        twice += seed.call("GET", key) == b"80"
    lab.figure = f"{twice} of 10 payments were told that they had not run, and were made twice"
    lab.expect(not twice, "a transaction that has run is never called not run")
