#!/usr/bin/env python3
"""Promise: in a hand-over a busy default ioredis or node-redis only pauses, or at worst gets `UNCERTAIN not run` for some
calls if its gateway freezes (docs/clients.md, "When a host is retired"; docs/client-details.md). It then goes on at the next gateway.

A service makes a call each millisecond, and doesn't wait for the last. Its gateway's host enters maintenance, and the gateway stands
still for 3.5 s as the hand-over begins. From then on every call is refused, with no redirect and no close, until the service
has been silent for 0.75 s. A busy one never is. `--control` leaves the pause out. LIBRARY may be `redis`, for node-redis.
"""

from harness import *

SERVICE = """
const [kind, url] = process.argv.slice(1), library = require(kind), { hostname: host, port, password } = new URL(url);
(async () => {
  const client = kind == "redis"
    ? await library.createCluster({ rootNodes: [{ url }], defaults: { password } }).on("error", () => {}).connect()
    : new library.Cluster([{ host, port: +port }], { redisOptions: { password } }).on("error", () => {});
  let ok = 0, failed = 0, error = "", n = 0;
  setInterval(() => client.incr(`visits:${n++}`).then(() => ok++, (it) => { failed++; error = it.message; }), 1);
  setInterval(() => { console.log(JSON.stringify({ ok, failed, error })); [ok, failed, error] = [0, 0, ""]; }, 1000);
})();
"""
WATCHED = int(os.environ.get("WATCHED", 30))

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2")
    lab.create(members=8, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    command = ["node", "-e", SERVICE, os.environ.get("LIBRARY", "ioredis"), lab.url]
    lab.children.append(service := subprocess.Popen(command, stdout=subprocess.PIPE, text=True, start_new_session=True))
    seconds = []
    threading.Thread(target=lambda: [seconds.append(json.loads(it)) for it in service.stdout], daemon=True).start()
    assert lab.until(lambda: sum(it["ok"] for it in seconds) > 3000, 30)
    row = lab.json("clients", "db", "--by-address")[0]
    host = dict(zip(row["servedAt"], row["hosts"]))[row["belongsAt"]]
    lines = subprocess.run(["ps", "-ww", "-eo", "pid=,args="], capture_output=True, text=True).stdout.splitlines()
    (gateway,) = (int(it.split()[0]) for it in lines if "internal gateway" in it and f"{lab.home}/hosts/{host}/" in it)
    log = lab.home / "hosts" / host / "gateway" / "log"

    lab.children.append(
        subprocess.Popen([EBB, "--home", lab.home, "maintenance", host, "--for", "10m"], stdout=subprocess.DEVNULL)
    )
    assert lab.until(lambda: "Some(Seal)" in log.read_text(), 10, 0.005)
    time.sleep(float(os.environ.get("AFTER", 0.55)))
    if "--control" not in sys.argv:
        os.kill(gateway, signal.SIGSTOP)
        time.sleep(float(os.environ.get("PAUSE", 3.5)))
        os.kill(gateway, signal.SIGCONT)
    first = len(seconds)
    time.sleep(WATCHED)
    lab.say(f"calls that worked, in each second since: {[it['ok'] for it in seconds[first:]]}")
    lab.say(f"calls that failed: {[it['failed'] for it in seconds[first:]]}; the last with: {seconds[-1]['error']}")
    lab.say(
        f"`ebb wait --hosts {host}` exits {lab.ebb('wait', '--hosts', host, '--timeout', '2s', check=False).returncode}"
    )
    lab.expect(Client(lab.url).call("SET", "other", 1) == "OK", "a new client is served")
    ok, failed = (sum(it[what] for it in seconds[-5:]) for what in ("ok", "failed"))
    lab.figure = f"{WATCHED} s later, {ok} calls worked and {failed} failed in 5 s"
    lab.expect(ok and not failed, "the service has gone on")
