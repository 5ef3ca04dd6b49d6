#!/usr/bin/env python3
"""A gateway that closes a connection on purpose keeps its client's writes in their order (docs/guarantees.md, Linearizable).

Default ioredis pushes a rising number on a list every 2 ms, and awaits none. The host's gateway that serves it is paused for 6 s,
four times, and put in maintenance meanwhile, so that the client goes on at another. The list must rise. With --control nothing is paused.
"""

# Expected to fail: only the gateway that closed the connection knows which calls crossed the close.
import itertools

from streams import *

STREAM = """
const url = new URL(process.argv[1]), options = { redisOptions: { password: url.password, socketTimeout: 40000 } };
const client = new (require("ioredis").Cluster)([{ host: url.hostname, port: +url.port }], options).on("error", () => {});
let last = 0;
client.once("ready", () => setInterval(() => {
  const number = ++last;
  client.rpush("list", number).then(() => console.log(number), (error) => console.log(error.message.slice(0, 70)));
}, 2));
"""

with Lab() as lab:
    streams, lines = Streams(lab), []
    lab.children.append(
        node := subprocess.Popen(["node", "-e", STREAM, streams.url], stdout=subprocess.PIPE, text=True)
    )
    threading.Thread(target=lines.extend, args=[map(str.strip, node.stdout)], daemon=True).start()
    for _ in range(4):
        time.sleep(10)
        port = streams.ask("SLOTS")[0][2][1]
        pid = streams.pid(host := next(host for host, it in streams.ports.items() if it == port))
        if "--control" not in sys.argv:
            os.kill(pid, signal.SIGSTOP)
            lab.ebb("maintenance", host, "--for", "12s")
            time.sleep(6)
            os.kill(pid, signal.SIGCONT)
    time.sleep(8)
    node.kill()
    lab.say(collections.Counter(it for it in lines if not it.isdigit()))
    acknowledged = {int(it) for it in lines if it.isdigit()}
    pushed = [it for it in map(int, Client(streams.url, 10).call("LRANGE", "list", 0, -1)) if it in acknowledged]
    falls = [pair for pair in itertools.pairwise(pushed) if pair[0] >= pair[1]]
    lab.expect(len(pushed) > 1000 and not falls, "the acknowledged writes ran in their order")
    lab.figure = f"{len(falls)} falls among {len(pushed)} acknowledged writes, {len(lines) - len(acknowledged)} errors: {falls[:4]}"
