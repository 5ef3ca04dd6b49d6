#!/usr/bin/env python3
"""If a watcher's connection is cut, its `EXEC` aborts or gets `UNCERTAIN not run` (docs/clients.md, Watch).

ioredis, with a `socketTimeout`, sends its `EXEC` while its gateway is paused, times out and sends it again on a new connection.
Another client has written the watched key meanwhile. With --control the pause is shorter than the timeout.
"""

from harness import *

PAY = """
const [port, password, key] = process.argv.slice(1);
const client = new (require("ioredis"))({ host: "127.0.0.1", port, username: "proxy", password, socketTimeout: 3000 });
client.on("error", () => {});
(async () => {
  await client.watch(key);
  const balance = await client.get(key);
  console.log("read");
  await new Promise((go) => process.stdin.once("data", go));
  console.log(JSON.stringify(await client.multi().set(key, balance - 10).exec().catch((error) => error.message)));
  process.exit();
})();
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    urls = lab.json("endpoint", "db", "--all")["urls"]
    seed, other, lost = Client(urls[0]), Client(urls[1]), 0
    for key in map("balance:{}".format, range(5)):
        other.call("SET", key, 100)
        words = ["node", "-e", PAY, str(seed.seed[1]), seed.password, key]
        lab.children.append(payer := subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        payer.stdout.readline()
        assert other.call("INCRBY", key, 1000) == 1100
        lab.ebb("chaos", "freeze", "endpoint")
        threading.Timer(2 if "--control" in sys.argv else 4, lab.ebb, ["chaos", "thaw", "endpoint"]).start()
        lab.say(payer.communicate("\n", 20)[0].strip())
        lost += other.call("GET", key) == b"90"
    lab.figure = f"{lost} of 5 transactions ran unwatched, and overwrote another client's write"
    lab.expect(not lost, "no EXEC passes after its watched key was written")
