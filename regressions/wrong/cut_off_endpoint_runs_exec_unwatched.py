#!/usr/bin/env python3
"""An `EXEC` whose watch was lost in a silent reconnection aborts or is refused, and "Ebb never takes silence to mean that
no watch was lost" (docs/clients.md, Watch; docs/client-details.md, Lost watches).

The control machine is cut off from the hosts for 75 s, though not from the application, whose default ioredis works on at
a host's gateway. It watches a key, and another client changes the key. That gateway is then killed, and restarts. The
watcher returns at once from the same address, and sends `EXEC`. Five seconds later the partition heals.

The other client's acknowledged write must stand. With --control the partition has lasted only 15 s.
"""

from networks import *

WATCHER = """
const Redis = require("ioredis"), { once } = require("node:events"), url = new URL(process.argv[1]);
const options = { redisOptions: { password: url.password, socketTimeout: 40000 } };
const client = new Redis.Cluster([{ host: url.hostname, port: +url.port }], options).on("error", () => {});
(async () => {
  console.log(await client.set("balance", 100));
  await once(process.stdin, "data");
  await client.watch("balance");
  const balance = await client.get("balance"), { host, port } = client.nodes("master")[0].options;
  console.log(balance, host, port);
  await once(process.stdin, "data");
  console.log(await client.multi().set("balance", balance - 10).exec().then((it) => (it ? "ran" : "aborted"), (it) => it.message));
  process.exit(0);
})();
"""
HOSTS = [f"{zone}-1" for zone in "abcde"]

with Lab() as lab:
    net = Network(lab, HOSTS, ["app"], shards=10)
    words = [*net.entries["app"], "node", "-e", WATCHER, lab.url]
    lab.children.append(node := subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    assert node.stdout.readline() == "OK\n"
    net.cut(["control"], HOSTS)
    time.sleep(15 if "--control" in sys.argv else 75)

    print(file=node.stdin, flush=True)
    seen, ip, port = node.stdout.readline().split()
    other = net.inside("app", lambda: Link((ip, int(port)), net.password, 10))
    assert seen == "100" and other.call("INCRBY", "balance", 50) == 150
    for pid in net.pids(net.name_of(ip), "gateway"):
        os.kill(pid, signal.SIGKILL)
    time.sleep(0.5)
    print(file=node.stdin, flush=True)
    time.sleep(5)
    net.heal()
    outcome = node.stdout.readline().strip()
    balance = Client(lab.url, 10).insist([("GET", "balance")], time.monotonic() + 20)[0]
    lab.expect(balance == b"150", "the other client's write stands")
    lab.figure = f"the balance is {balance}, and EXEC: {outcome}"
