#!/usr/bin/env python3
"""If a client's "connection is reset or closed by the gateway, an `EXEC` within a day aborts or gets `UNCERTAIN not run`" (docs/clients.md, Watch).

Three controllers share one DNS name, and ioredis logs in there as `proxy`, both as the manual says. It watches a key, which another client
then writes. Its connection is reset, or killed, and the name now gives another controller first. With --control it gives the same one.
"""

from machines import *

CLIENT = """
const Redis = require("ioredis"), { setTimeout: sleep } = require("node:timers/promises"), fs = require("node:fs");
const { port, password } = new URL(process.argv[1]), [end, first, second] = process.argv.slice(2);
const connect = (host) => new Redis({ host, port: +port, username: "proxy", password }).on("error", () => {});
const resolveTo = (address) => fs.writeFileSync(process.env.NAMES, `${address} ebb.test\\n`);
(async () => {
  resolveTo(first);
  const client = connect("ebb.test"), other = connect(first);
  await other.set(end, 100);
  await client.watch(end);
  const balance = +(await client.get(end));
  await other.incrby(end, 50);
  resolveTo(second);
  if (end == "kill") await other.client("KILL", "ID", await client.client("ID"));
  else client.stream.resetAndDestroy();
  await sleep(1500);
  const outcome = await client.multi().set(end, balance - 10).exec().then((replies) => (replies ? "passed" : "aborted"), () => "failed");
  console.log(outcome, await other.get(end));
  process.exit(0);
})();
"""

own_mounts()
with Lab() as lab:
    (names := lab.root / "names").write_text("127.0.0.1 localhost ebb.test\n")
    run(f"mount --bind {names} /etc/hosts")
    machines = Machines(lab)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", f"{CONTROL_IP}:7400")
    for name in "xy":
        machines.add(name)
        assert (
            machines.start(
                name, "up", "--join", f"https://{CONTROL_IP}:7400", "--token-file", lab.home / "token"
            ).wait()
            == 0
        )
    lab.create(members=3, coordinators=3)
    url, outcomes = lab.json("endpoint", "db")["url"], {}
    second = CONTROL_IP if "--control" in sys.argv else "10.9.0.2"
    assert lab.until(lambda: Client(url.replace(CONTROL_IP, second)).call("GET", "key") is None, 20)
    time.sleep(3)
    for end in "reset", "kill":
        words = ["node", "-e", CLIENT, url, end, CONTROL_IP, second]
        outcomes[end] = subprocess.check_output(
            words, env=os.environ | {"NAMES": str(names)}, text=True, timeout=30
        ).split()
        lab.expect(outcomes[end][1] == "150", f"after a {end}, the other client's write stands")
    lab.figure = f"EXEC and the balance: {outcomes}"
