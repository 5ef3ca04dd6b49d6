#!/usr/bin/env python3
"""A stream of calls is served again soon after its gateway has woken from a long freeze (docs/clients.md#when-a-machine-dies).

Default ioredis makes a call every 20 ms, and awaits none. Its gateway stands still for 6 s. The calls that it makes from 2 s after
the thaw must run. With --control the freeze lasts 3 s.
"""

from harness import *
from rebuilds import gateways, pid_of

CLIENT = """
const { hostname: host, port, password } = new URL(process.argv[1]), { Cluster } = require("ioredis");
const client = new Cluster([{ host, port: +port }], { redisOptions: { password, socketTimeout: 40000 } }).on("error", () => {});
setInterval(async (sent = Date.now()) => console.log(sent / 1000, await client.set(`key:${sent}`, 1).catch(() => "failed")), 20);
"""

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url, calls = lab.json("endpoint", "db")["url"], []
    assert lab.until(lambda: len(gateways(lab)) == 3, 20)
    lab.children.append(child := subprocess.Popen(["node", "-e", CLIENT, lab.url], stdout=subprocess.PIPE, text=True))
    threading.Thread(target=lambda: [calls.append(line.split()) for line in child.stdout], daemon=True).start()
    assert lab.until(lambda: len(calls) > 200, 30)
    os.kill(pid := pid_of(lab, gateways(lab)[0]), signal.SIGSTOP)
    time.sleep(3 if "--control" in sys.argv else 6)
    os.kill(pid, signal.SIGCONT)
    thawed = time.time()
    assert lab.until(lambda: float(calls[-1][0]) > thawed + 8, 60)
    last = max((float(sent) - thawed for sent, reply in calls if reply != "OK"), default=0)
    lab.figure = f"the last call that failed was made {last:.1f} s after the thaw"
    lab.expect(last < 2, "later calls run")
