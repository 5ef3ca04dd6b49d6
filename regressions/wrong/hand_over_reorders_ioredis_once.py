#!/usr/bin/env python3
# Expected to fail
"""In a hand-over, a busy default ioredis client's writes count once and in order, awaited or not (docs/clients.md).

Each millisecond, a new caller on one shared client sends `ONCE key token SET key N` for N from 1 to 4, on a key of its own.
It awaits all four, and reads the key, which must be 4. Meanwhile the host of the client's gateway enters maintenance, eight
times. Nothing fails. --control sends the same `SET`s without `ONCE`.
"""

from harness import *

PROGRAM = """
const [url, how] = process.argv.slice(1), { hostname: host, port, password } = new URL(url);
const client = new (require("ioredis").Cluster)([{ host, port }], { redisOptions: { password } });
const report = { rounds: 0, errors: [], wrong: [] };
let isOver = false;
process.stdin.on("end", () => (isOver = true)).resume();

async function work(key) {
  const set = (n) => (how === "plain" ? client.set(key, n) : client.call("ONCE", key, `token-${n}`, "SET", key, n));
  await Promise.all([1, 2, 3, 4].map(set));
  const value = await client.get(key);
  if (value !== "4") report.wrong.push(`${key} is ${value}`);
}

client.once("ready", async () => {
  const rounds = [];
  while (!isOver) {
    rounds.push(work(`order:${report.rounds++}`).catch((error) => report.errors.push(error.message)));
    await new Promise((resolve) => setTimeout(resolve, 1));
  }
  await Promise.all(rounds);
  console.log(JSON.stringify(report));
  client.disconnect();
});
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5)
    words = ["node", "-e", PROGRAM, lab.json("endpoint", "db")["url"], "plain" if "--control" in sys.argv else "once"]
    lab.children.append(child := subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    for _ in range(8):
        time.sleep(2)
        rows = [row for row in lab.json("clients", "db") if row["host"] in lab.get("hosts")]
        host = min(rows, key=lambda row: row["idleSeconds"])["host"]
        lab.ebb("maintenance", host, "--for", "10m")
        lab.ebb("wait", "--hosts", host, "--timeout", "20s")
        lab.say(f"{host} has handed its clients over")
        time.sleep(1)
        lab.ebb("maintenance", host, "--for", "0s")
    report = json.loads(child.communicate(timeout=40)[0])
    lab.figure = (
        f"{len(report['wrong'])} of {report['rounds']} rounds ended with an earlier write {report['wrong'][:1]}, "
        f"and {len(report['errors'])} with an error"
    )
    lab.expect(report["rounds"] > 100 and not report["wrong"], "each key has its last acknowledged write")
