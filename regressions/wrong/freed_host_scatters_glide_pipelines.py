#!/usr/bin/env python3
# Expected to fail
"""A pipeline keeps each key's order, also when its client changes its gateway (docs/guarantees.md), and valkey-glide sees only
"timeouts at times" in a hand-over (docs/clients.md).

This follows the runbook: `ebb scale --members 5 --retire HOST`, `ebb wait --hosts HOST`, and then the host is switched off.
All along, a default valkey-glide sends one batch at a time: SET key pending, SET key paid. A key whose batch got [OK, OK] must
be `paid`. --control leaves the host on. SECONDS_AFTER says how long the client goes on.
"""

import asyncio

import glide
from harness import *


async def work(url, stop, acknowledged):
    glide.Logger.init(glide.LogLevel.OFF)
    at = urllib.parse.urlparse(url)
    nodes, login = [glide.NodeAddress(at.hostname, at.port)], glide.ServerCredentials(at.password)
    client = await glide.GlideClusterClient.create(glide.GlideClusterClientConfiguration(nodes, credentials=login))
    for key in map("order:{}".format, range(10**9)):
        try:
            began = time.monotonic()
            if await client.exec(glide.ClusterBatch(False).set(key, "pending").set(key, "paid"), True) == ["OK"] * 2:
                acknowledged[key] = began
        except glide.GlideError:
            pass
        await asyncio.sleep(0.02)
        if stop.is_set():
            return await client.close()


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=1")
    lab.create(members=9, shards=10)
    url, stop, acknowledged = lab.json("endpoint", "db")["url"], threading.Event(), {}
    reader = Client(url)
    assert lab.until(lambda: len(reader.link(reader.seed).call("CLUSTER", "GATEWAYS")) == 9, 20)
    time.sleep(2)
    hosts = {
        json.loads(path.read_text())["clusters"]["db"]["port"]: path.parts[-3]
        for path in lab.home.glob("hosts/*/gateway/served.json")
    }
    clients_map = lambda: [hosts[node[1]] for node in reader.link(reader.seed).call("CLUSTER", "SLOTS")[0][2:]]
    (user := threading.Thread(target=asyncio.run, args=[work(url, stop, acknowledged)], daemon=True)).start()
    assert lab.until(lambda: len(acknowledged) > 50, 20)
    before = clients_map()
    lab.ebb("scale", "db", "--members", 5, "--retire", before[0])
    lab.ebb("wait", "--hosts", before[0], "--timeout", "60s")
    lab.say(f"{before[0]} is safe to stop; the gateway and standby were {before}, and are {clients_map()}")
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", before[0])
    switched_off = time.monotonic()
    time.sleep(int(os.environ.get("SECONDS_AFTER", 10)))
    stop.set(), user.join()
    values = reader.insist([("GET", key) for key in acknowledged], time.monotonic() + 20)
    # A batch that was under way when its connection broke is excused.
    later = [(at - switched_off, value) for at, value in zip(acknowledged.values(), values) if at > switched_off + 1]
    wrong = [at for at, value in later if value != b"paid"]
    lab.figure = f"{len(wrong)} of {len(later)} acknowledged batches left `pending`, the last after {max(wrong, default=0):.0f} s"
    lab.expect(not wrong, "each key has the last value that its batch gave it")
