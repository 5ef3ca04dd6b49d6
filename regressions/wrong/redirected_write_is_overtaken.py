#!/usr/bin/env python3
"""A write of ioredis that is redirected never runs after a later write of its key. It may be refused instead.

On reading its first redirect, the client does one of these things before it follows that:
- "timer" loads a map, as a timer might, and writes again;
- "bursts" sends 200 writes at a time. It sends 200 more, stands still for 1.3 s, and writes again before it has followed the second lot;
- "latecomer" first connects after the seal. It writes again, and once more before it has followed that write's redirect;
- "late-timer" first connects after the seal, and then acts like "timer".
"""

from streams import *

CLIENT = """
const { Cluster } = require(process.env.IOREDIS ?? "ioredis"), { setTimeout: sleep } = require("node:timers/promises");
const { hostname: host, port, password } = new URL(process.argv[1]), key = process.argv[2], calls = [];
const client = new Cluster([{ host, port: +port }], { redisOptions: { password }, enableReadyCheck: !key.startsWith("late") }).on("error", () => {});
const call = (count) => { while (count--) calls.push(client.append(key, `${calls.length},`).catch((error) => error.message)); };
const burst = () => client.nodes("master").forEach(({ stream }) => [stream?.cork(), call(200), stream?.uncork()]);
let redirects = 0, timer;
client.handleError = async function (error, ...rest) {
  const number = error.message.startsWith("MOVED") && ++redirects;
  if (number == 1) clearInterval(timer);
  if (key.endsWith("timer") && number == 1) await new Promise((done) => client.refreshSlotsCache(done)).then(() => call(1));
  if (key == "latecomer" && [1, 2].includes(number) || key == "bursts" && number == 201) call(1);
  if (key == "bursts" && number == 1) {
    burst();
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1300);
  }
  Cluster.prototype.handleError.call(this, error, ...rest);
};
client.on("ready", () => {
  if (!key.startsWith("late")) timer ??= setInterval(key == "bursts" ? burst : call, 400, 1);
  console.log("begun");
});
process.stdin.resume().on("end", async () => {
  for (const _ of [1, 2]) await sleep(1500, call(1));
  const replies = await Promise.all(calls);
  process.stdout.write(JSON.stringify([redirects, replies, await client.get(key)]), () => process.exit());
});
"""

with Lab() as lab:
    streams, figures = Streams(lab), []
    for case in ["timer", "bursts", "latecomer", "late-timer"]:
        words = ["node", "-e", CLIENT, streams.url, case]
        lab.children.append(client := subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        assert client.stdout.readline() == "begun\n"
        time.sleep(1)
        lab.ebb("maintenance", streams.host, "--for", "10m")
        lab.ebb("wait", "--hosts", streams.host, "--timeout", "20s")
        redirects, replies, value = json.loads(client.communicate(timeout=30)[0])
        order = [int(number) for number in value.split(",")[:-1]]
        wanted = [number for number, reply in enumerate(replies) if isinstance(reply, int)]
        errors = [reply for reply in replies if isinstance(reply, str)]
        wrong = sum(one != other for one, other in zip(order, wanted))
        figures.append(f"{case}: {wrong} out of order, {len(errors)} errors")
        lab.expect(redirects, f"{case}: it is redirected")
        lab.expect(order == wanted, f"{case}: the writes that succeeded ran once, in their order")
        lab.expect(all(error.startswith("UNCERTAIN not run") for error in errors), f"{case}: no error leaves a doubt")
        lab.expect(isinstance(replies[-1], int), f"{case}: it goes on")
        lab.ebb("maintenance", streams.host, "--for", "0s")
        streams.await_gateways()
    lab.figure = "; ".join(figures)
