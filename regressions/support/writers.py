"""Stock clients, set up as docs/clients.md says, that keep counting on an application's machine."""

from networks import *

NODE = """
const { setTimeout: sleep } = require("node:timers/promises"), [url, name] = [new URL(process.argv[1]), process.argv[2]];
const [library, timeout] = name.split("/"), socket = timeout && { socketTimeout: +timeout };
(async () => {
  const client = library == "redis"
    ? require(library).createCluster({ rootNodes: [{ url: url.href }], defaults: { password: url.password, socket } })
    : new (require(library).Cluster)([{ host: url.hostname, port: url.port }], { redisOptions: { password: url.password, socketTimeout: 40000 } });
  client.on("error", () => {});
  if (library == "redis") await client.connect();
  for (;; await sleep(20)) console.log(await client.incr(name).then(() => "ok", (error) => error.message));
})();
"""
PYTHON = """
import redis, sys, time
client = redis.RedisCluster.from_url(sys.argv[1])
while not time.sleep(0.02):
    try:
        print(client.incr("python") and "ok", flush=True)
    except Exception as error:
        print(error, flush=True)
"""


def start_writers(net: Network, app: str, names: list[str]) -> dict[str, list[str]]:
    """Each list gets its client's outcomes. It returns once all are writing."""
    lab, outcomes = net.lab, {name: [] for name in names}
    for name in names:
        words = [sys.executable, "-c", PYTHON, lab.url] if name == "redis-py" else ["node", "-e", NODE, lab.url, name]
        lab.children.append(child := subprocess.Popen([*net.entries[app], *words], stdout=subprocess.PIPE, text=True))
        threading.Thread(target=outcomes[name].extend, args=[map(str.strip, child.stdout)], daemon=True).start()
    assert lab.until(lambda: all(it.count("ok") > 50 for it in outcomes.values()), 30)
    return outcomes


def expect_returns(lab: Lab, outcomes: dict[str, list[str]], seconds: int) -> dict[str, int]:
    """Due just after a fault. Returns the seconds after which each client wrote again."""
    began, returns = time.monotonic(), {}
    time.sleep(2)
    for lines in outcomes.values():
        lines.clear()
    while len(returns) < len(outcomes) and (age := time.monotonic() - began) < seconds:
        returns = {name: round(age) for name, lines in outcomes.items() if "ok" in lines} | returns
        time.sleep(0.2)
    for name, lines in outcomes.items():
        lab.expect(name in returns, f"{name} writes again within {seconds} s: {dict(collections.Counter(lines))}")
    return returns
