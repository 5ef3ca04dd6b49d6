#!/usr/bin/env python3
# Expected to fail
"""After the gateway has closed a watcher's connection, its `EXEC` aborts or is refused, also if it only validates reads.

ioredis watches two balances and reads one. Its connection is killed, and another client moves 50 between them. It reads the other,
and checks both reads with an empty transaction. With --control that transaction has a `GET`.
"""

from harness import *

SCRIPT = """
const Redis = require("ioredis"), [url, control] = process.argv.slice(1);
const [reader, other] = [new Redis(url).on("error", () => {}), new Redis(url)];
(async () => {
  await other.mset("{u}a", 100, "{u}b", 100);
  await reader.watch("{u}a", "{u}b");
  const a = await reader.get("{u}a");
  await other.client("kill", "id", await reader.client("id"));
  await other.mset("{u}a", 50, "{u}b", 150);
  const b = await reader.get("{u}b"), check = reader.multi();
  const exec = await (control == "True" ? check.get("{u}a") : check).exec().catch((error) => error.message);
  console.log(JSON.stringify({ sum: +a + +b, exec }));
  process.exit(0);
})();
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"].replace("//:", "//proxy:")
    words = ["node", "-e", SCRIPT, url, str("--control" in sys.argv)]
    seen = json.loads(subprocess.run(words, stdout=subprocess.PIPE, check=True).stdout)
    lab.figure = json.dumps(seen)
    lab.expect(not isinstance(seen["exec"], list), "the transaction doesn't pass")
