#!/usr/bin/env python3
"""Writes that default ioredis doesn't await keep their order, whoever stands still while it is handed over.

The client stops itself when it reads its first redirect. Each case then says who is stopped, and for how long.
In one the client is stopped earlier instead.
Only a stall that outlasts the hand-over may cost errors. CASES may name some.
"""

from streams import *

CLIENT = """
const { Cluster } = require(process.env.IOREDIS ?? "ioredis"), fs = require("fs"), { hostname: host, port, password } = new URL(process.argv[1]);
const client = new Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
const say = text => fs.writeSync(1, text + "\\n"), calls = [];
let redirects = 0;
const call = () => calls.push(client.incr(`${process.argv[2]}:${calls.length % 8}`).catch(error => error.message));
client.handleError = function (error, ...rest) {
  if (error.message.startsWith("MOVED") && !redirects++ && process.argv[2] != "early") {
    say("redirected");
    process.kill(process.pid, "SIGSTOP");
    // As when its timer fires just before the socket is read.
    call();
  }
  Cluster.prototype.handleError.call(this, error, ...rest);
};
client.get("key").then(() => {
  const timer = setInterval(call, 4);
  say("begun");
  process.stdin.resume().on("end", async () => {
    clearInterval(timer);
    process.stdout.write(JSON.stringify(await Promise.all(calls)), () => process.exit());
  });
});
"""
CASES = {
    "nobody": [],
    "early": [],
    "short": [({"client"}, 0.45), ({"gateway"}, 0.3)],
    "long": [({"client"}, 1.2), ({"gateway"}, 0.3)],
    "gateway": [({"gateway"}, 1.3)],
    "successor": [({"successor"}, 1.3)],
    "outlasting": [({"successor"}, 3.5)],
    "outlasting-gateway": [({"gateway"}, 3.8)],
}


def stop_only(names, pids):
    for name in names:
        os.kill(pids[name], signal.SIGSTOP)
    for name in pids.keys() - names:
        os.kill(pids[name], signal.SIGCONT)


with Lab() as lab:
    streams, figures = Streams(lab), []
    for case in os.environ.get("CASES", ",".join(CASES)).split(","):
        words = ["node", "-e", CLIENT, streams.url, case]
        client = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        lab.children.append(client)
        pids = {"client": client.pid, "gateway": streams.pid(streams.host), "successor": streams.pid(streams.standby)}
        assert client.stdout.readline() == "begun\n"
        lab.ebb("maintenance", streams.host, "--for", "10m")
        if case == "early":
            stop_only({"client"}, pids)
            time.sleep(2)
        else:
            assert client.stdout.readline() == "redirected\n"
            os.waitpid(client.pid, os.WUNTRACED)
        for names, seconds in [*CASES[case], (set(), 0)]:
            stop_only(names, pids)
            time.sleep(seconds)
        lab.ebb("wait", "--hosts", streams.host, "--timeout", "20s")
        time.sleep(2)
        replies = json.loads(client.communicate(timeout=30)[0])
        counts = [[reply for reply in replies[key::8] if isinstance(reply, int)] for key in range(8)]
        wrong = sum(reply != place + 1 for of_key in counts for place, reply in enumerate(of_key))
        errors = [reply for reply in replies if isinstance(reply, str)]
        figures.append(f"{case}: {wrong} of {len(replies)} out of order, {len(errors)} errors")
        lab.say(f"{figures[-1]} {set(errors) or ''}")
        lab.expect(not wrong, f"{case}: every count is the next number")
        lab.expect(all(isinstance(reply, int) for reply in replies[-8:]), f"{case}: it goes on")
        is_excused = case.startswith("outlasting") and all(error.startswith("UNCERTAIN not run") for error in errors)
        lab.expect(not errors or is_excused, f"{case}: no call fails in time, or leaves a doubt")
        lab.ebb("maintenance", streams.host, "--for", "0s")
        streams.await_gateways()
    lab.figure = "; ".join(figures)
