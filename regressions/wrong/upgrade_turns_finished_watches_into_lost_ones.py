#!/usr/bin/env python3
"""A watcher that ended just after its EXEC's reply stops only "the same commands with no watch", for 30 s (docs/clients.md#watch).

Default node-redis completes one watched transaction on each of 10 keys, and calls close(). A live upgrade follows, with no client connected.
45 s after its end, and again 15 s later, new connections send other transactions on those keys. --control upgrades 45 s later.
"""

from harness import *

CLIENT = """
const { createClient } = require("redis"), { hostname: host, port, password } = new URL(process.argv[1]), value = process.argv[2];
Promise.all(Array.from({ length: 10 }, async (_, number) => {
  const client = await createClient({ socket: { host, port: +port }, username: "proxy", password }).connect(), key = `key:${number}`;
  if (value == "watched") await client.watch(key);
  await client.multi().set(key, value).exec().catch((error) => console.log(error.message));
  await client.close();
}));
"""


def errors(value):
    return subprocess.check_output(["node", "-e", CLIENT, url, value], text=True, timeout=30).splitlines()


with Lab() as lab:
    signal.alarm(250)
    program = shutil.copy(EBB, lab.root / "ebb")
    with open(program, "ab") as file:
        file.write(b"\0")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    assert not errors("watched")
    time.sleep(45 * ("--control" in sys.argv))
    lab.ebb("upgrade", "--to", program)
    lab.ebb("wait", "--all", "--timeout", "90s")
    refused = []
    for pause in 45, 15:
        time.sleep(pause)
        refused += errors(f"after {pause}")
    lab.figure = f"{len(refused)} of 20 transactions failed: {set(refused)}"
    lab.expect(not refused, "every transaction runs")
