#!/usr/bin/env python3
"""No client that is handed over leaves its watch behind, and runs its transaction at the next gateway (docs/clients.md).

ioredis and redis-rs change the key that they watch, while their gateway's host enters maintenance, four times. Some begin with WATCH, so
that it is what gets redirected. Some send it just after another request's redirect. Some watch for longer than the hand-over waits.
A transaction may abort or fail. A busy client that never ends its watch must be moved too. --control leaves the maintenance out.
"""

import random

from harness import *

IOREDIS = """
const { Cluster } = require("ioredis"), { setTimeout: sleep } = require("node:timers/promises");
const url = new URL(process.argv[1]);
const client = new Cluster([{ host: url.hostname, port: url.port }], { redisOptions: { password: url.password } });
const answer = async (action, word) => {
  if (action == "incr") return client.incr(word);
  await client.watch("watched");
  await client.incr("watched");
  if (action == "forget") {
    const [calls, began] = [[], Date.now()];
    let served = 0;
    for (; Date.now() < began + +word; await sleep(30)) calls.push(client.get("other").then(() => (served = Date.now()), () => {}));
    const isServed = Date.now() - served < 3000;
    await Promise.all(calls);
    return isServed ? "served" : "stuck";
  }
  await sleep(+word);
  if (action == "reread") await client.get("watched");
  return (await client.multi().get("watched").exec()) ? "passed" : "aborted";
};
(async () => {
  for await (const line of require("node:readline").createInterface({ input: process.stdin }))
    console.log(String(await answer(...line.split(" ")).catch((error) => `failed: ${error}`)));
})();
"""
PROGRAMS = {"ioredis": ["node", "-e", IOREDIS], "redis-rs": [pathlib.Path(EBB).parent / "examples/library_client"]}
ROUNDS = {"first": ["watch 100"], "second": ["incr other", "watch 100"], "long": ["watch 8000"]}
CASES = {(library, name): lines for library in PROGRAMS for name, lines in ROUNDS.items()}
CASES["ioredis", "long, with a late read"] = ["reread 8000"]
CASES["ioredis", "long, forgotten by a busy client"] = ["forget 10000"]
counts, stopping = {case: collections.Counter() for case in CASES}, threading.Event()


def ask(case, line):
    print(line, file=clients[case].stdin, flush=True)
    return clients[case].stdout.readline().strip()


def work(case, repeats):
    while not stopping.wait(random.random() / 5):
        counts[case][[ask(case, line) for line in CASES[case]][-1][:80]] += 1
        if not repeats:
            break


def start(repeats):
    cases = [case for case in CASES if case[1].startswith("long") != repeats]
    threads = [threading.Thread(target=work, args=(case, repeats), daemon=True) for case in cases]
    for thread in threads:
        thread.start()
    return threads


with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    url, pipes = lab.json("endpoint", "db")["url"], dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    clients = {case: subprocess.Popen([*PROGRAMS[case[0]], url], text=True, **pipes) for case in CASES}
    lab.children += clients.values()
    assert all(ask(case, "incr other").isdigit() for case in CASES)
    busy = start(True)
    for _ in range(4):
        time.sleep(2)
        host = max(lab.get("hosts").values(), key=lambda host: host["clients"] or 0)["name"]
        slow = start(False)
        time.sleep(0.5)
        if "--control" not in sys.argv:
            lab.ebb("maintenance", host, "--for", "10m")
            lab.ebb("wait", "--hosts", host, "--timeout", "30s")
        for thread in slow:
            thread.join()
        for case in CASES:
            if case[1].startswith("long"):
                answer = ask(case, "watch 100")
                lab.expect(answer == "aborted", f"{case} goes on at the next gateway: {answer}")
        lab.ebb("maintenance", host, "--for", "0s")
    stopping.set()
    for thread in busy:
        thread.join()
    for case, count in counts.items():
        lab.expect(count.total() >= 4 and not count["passed"] + count["stuck"], f"{case}: {dict(count)}")
    total = sum(counts.values(), collections.Counter())
    lab.expect(total["aborted"] > 100, "most abort")
    lab.figure = f"{total['passed']} of {total.total()} passed"
