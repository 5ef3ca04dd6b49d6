#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""A pipeline of node-redis that takes several writes to its socket outlasts a hand-over.

Four clients each keep four pipelines of 2 MB going. With --control they have 2 kB.
"""

from streams import *

CLIENT = """
const url = process.argv[1], value = "x".repeat(1000), errors = new Set();
require("redis").createCluster({ rootNodes: [{ url }], defaults: { password: new URL(url).password } }).on("error", () => {}).connect().then((client) => {
  console.log("begun");
  process.stdin.resume().on("end", () => process.stdout.write(JSON.stringify([...errors]), () => process.exit()));
  ["a", "b", "c", "d"].forEach(async (key) => {
    for (;;) {
      const batch = client.multi();
      for (let n = 0; n < process.argv[2]; n++) batch.set(key, value, { condition: "XX" });
      await batch.execAsPipeline().catch((error) => errors.add(error.stack.split("\\n").slice(0, 2).join("").replace(/\\/.*\\//, "")));
    }
  });
});
"""

with Lab() as lab:
    streams = Streams(lab)
    words = ["node", "-e", CLIENT, streams.url, "2" if "--control" in sys.argv else "2000"]
    for _ in range(4):
        lab.children.append(client := subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        assert client.stdout.readline() == "begun\n"
    lab.ebb("maintenance", streams.host, "--for", "10m")
    lab.ebb("wait", "--hosts", streams.host, "--timeout", "20s")
    errors = [error for client in lab.children for error in json.loads(client.communicate(timeout=30)[0])]
    lab.figure = f"{len(errors)} of 4 clients failed: {set(errors)}"
    lab.expect(not errors, "every pipeline succeeds")
