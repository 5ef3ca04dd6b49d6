#!/usr/bin/env python3
"""A busy client's writes keep their order in a hand-over, awaited or not. If its new gateway stands still, they may at worst get
`UNCERTAIN not run` (docs/clients.md).

ioredis 5.6 with default settings, and ioredis 6.2 with `disableClientInfo`, send two INCRs every 60 ms, with 15 ms of other
work between them, and await none. Their gateway's host enters maintenance, and their next gateway pauses for 1.3 s just as they are redirected.
--control uses ioredis 6.2 with its name, and the same pause.
"""

from streams import *

CLIENT = """
const [url, library, disableClientInfo, key] = process.argv.slice(1), { hostname: host, port, password } = new URL(url), calls = [];
const redisOptions = { password, ...disableClientInfo == "yes" && { disableClientInfo: true } };
const client = new (require(library).Cluster)([{ host, port: +port }], { redisOptions }).on("error", () => {});
client.get(key).then(() => {
  const call = () => calls.push(client.incr(key).catch(error => error.message));
  const work = () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 15);
  const timer = setInterval(() => [call(), work(), call()], 60);
  console.log("begun");
  client.once("+node", () => process.kill(+process.env.SUCCESSOR, "SIGSTOP") && console.log("redirected"));
  process.stdin.resume().on("end", async () => {
    clearInterval(timer);
    process.stdout.write(JSON.stringify(await Promise.all(calls)), () => process.exit());
  });
});
"""
CASES = [("ioredis", "no")] * 2 if "--control" in sys.argv else [("ioredis-5", "no"), ("ioredis", "yes")]

with Lab() as lab:
    streams, figures = Streams(lab), []
    for number, case in enumerate(CASES * 2):
        successor = streams.pid(streams.standby)
        words, pipe = ["node", "-e", CLIENT, streams.url, *case, f"key:{number}"], subprocess.PIPE
        client = subprocess.Popen(
            words, stdin=pipe, stdout=pipe, text=True, env=lab.env | {"SUCCESSOR": str(successor)}
        )
        lab.children.append(client)
        assert client.stdout.readline() == "begun\n"
        time.sleep(1 + random.random() / 10)
        lab.ebb("maintenance", streams.host, "--for", "10m")
        assert client.stdout.readline() == "redirected\n"
        time.sleep(1.3)
        os.kill(successor, signal.SIGCONT)
        lab.ebb("wait", "--hosts", streams.host, "--timeout", "20s")
        time.sleep(1)
        replies = json.loads(client.communicate(timeout=30)[0])
        counts = [reply for reply in replies if isinstance(reply, int)]
        wrong = [(place + 1, count) for place, count in enumerate(counts) if count != place + 1]
        figures.append(len(wrong))
        lab.say(f"{case}: {len(wrong)} of {len(replies)} out of order {wrong[:3]}, {len(replies) - len(counts)} errors")
        lab.ebb("maintenance", streams.host, "--for", "0s")
        streams.await_gateways()
        # Until then the next client's first map would name the successor.
        time.sleep(6)
    lab.figure = f"replies out of order in each hand-over: {figures}"
    lab.expect(not any(figures), "every count is the next number")
