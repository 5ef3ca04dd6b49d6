#!/usr/bin/env python3
"""A client that is handed over in an upgrade from the previous release has its `EXEC` aborted or refused, if it had a watch.

docs/clients.md: "If the client is moved, or its connection is cut, an `EXEC` within a day aborts or gets `UNCERTAIN not run`."
The upgrade is paused when only one of the clients' gateway and its standby has moved. Default ioredis watches a key, its host
goes into maintenance, another client writes the key, and ioredis runs its transaction.
EBB_PREVIOUS is the old program. With --control it is this build with one byte added.
"""

import harness
from harness import *

NEW = EBB
WATCHER = """
const { hostname: host, port, password } = new URL(process.argv[1]);
const client = new (require("ioredis").Cluster)([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
(async () => {
  await client.watch("balance");
  const balance = +await client.get("balance");
  console.log(balance);
  setInterval(() => client.get("other").catch(() => {}), 20);
  await new Promise(go => process.stdin.once("data", go));
  console.log(JSON.stringify(await client.multi().set("balance", balance + 1).exec().catch(error => error.message)));
})();
"""


def hosts():
    """No command is answered while the controller restarts."""
    rows = lab.until(lambda: lab.ebb("get", "hosts", "-o", "json", check=False).stdout, 20, 0.01)
    return {row["name"]: row for row in json.loads(rows)}


def gateway_and_standby():
    seed = Client(lab.url)
    nodes = seed.link(seed.seed).call("CLUSTER", "SLOTS")[0][2:4]
    links = [
        Link((ip.decode(), port), seed.password) for (ip, port, *_), count in zip(nodes, [6, 3]) for _ in range(count)
    ]
    lab.until(lambda: sum(row["clients"] or 0 for row in hosts().values()) >= len(links), 10)
    return [row["name"] for row in sorted(hosts().values(), key=lambda row: -(row["clients"] or 0))[:2]]


with Lab() as lab:
    harness.EBB = str(lab.root / "ebb")
    shutil.copy(NEW if "--control" in sys.argv else os.environ["EBB_PREVIOUS"], harness.EBB)
    if "--control" in sys.argv:
        with open(harness.EBB, "ab") as file:
            file.write(b"\0")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5)
    lab.url = lab.json("endpoint", "db")["url"]
    pair = gateway_and_standby()
    is_mixed = lambda: len({row["version"] for name, row in hosts().items() if name in pair}) == 2
    for attempt in range(1, 9):
        lab.ebb("upgrade", "--to", NEW)
        lab.until(lambda: hosts()[min(pair)]["version"] not in lab.ebb("--version").stdout, 30, 0)
        lab.ebb("pause", f"rollout-{attempt}")
        time.sleep(2)
        if is_mixed():
            break
        lab.ebb("upgrade", "--rollback")
        lab.ebb("wait", "--all", "--timeout", "30s")
    else:
        raise RuntimeError("each pause came too late")
    lab.say(f"paused: {[(name, hosts()[name]['version']) for name in pair]}")

    assert Client(lab.url).call("SET", "balance", 100) == "OK"
    watcher = subprocess.Popen(
        ["node", "-e", WATCHER, lab.url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    lab.children.append(watcher)
    assert watcher.stdout.readline() == "100\n"
    lab.ebb("maintenance", pair[0], "--for", "10m")
    lab.ebb("wait", "--hosts", pair[0], "--timeout", "60s")
    time.sleep(3)
    assert Client(lab.url).call("INCRBY", "balance", 50) == 150
    print(file=watcher.stdin, flush=True)
    reply, balance = watcher.stdout.readline().strip(), Client(lab.url).call("GET", "balance")
    lab.expect(balance == b"150", "the acknowledged INCRBY stands")
    lab.figure = f"EXEC gave {reply[:60]}, and the balance is {balance}"
