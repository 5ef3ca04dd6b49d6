#!/usr/bin/env python3
"""A client with no cluster support "logs in as the user `proxy` ... and is never redirected" (docs/clients.md).

On a healthy cluster, plain ioredis with `readOnly: true` reads a key at each gateway. --control leaves that option out.
"""

from harness import *

CLIENT = """
const [password, readOnly, ...gateways] = process.argv.slice(1);
(async () => {
  for (const library of ["ioredis", "ioredis-5"]) for (const gateway of gateways) {
    const client = new (require(library))(`redis://proxy:${password}@${gateway}`, { readOnly: readOnly == "True" });
    console.log(await client.get("key").catch((error) => error.message.split(" ")[0]));
  }
  process.exit();
})();
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    seed = Client(lab.json("endpoint", "db")["url"])
    assert seed.insist([("SET", "key", "value")], time.monotonic() + 20) == ["OK"]
    time.sleep(8)
    gateways = [it.decode() for it in seed.link(seed.seed).call("CLUSTER", "GATEWAYS")]
    words = ["node", "-e", CLIENT, "--", seed.password, str("--control" not in sys.argv), *gateways]
    seen = collections.Counter(subprocess.run(words, stdout=subprocess.PIPE, text=True, check=True).stdout.split())
    lab.figure = f"the GETs gave {dict(seen)}"
    lab.expect(set(seen) == {"value"}, "each GET is answered")
