#!/usr/bin/env python3
"""The coordinators and one shard's replicas are cut off from everything but their clients, and their agents hang. A person takes them
for dead, and runs `ebb recover --give-up`. A client on their side then writes to that shard.

That write must be refused, or outlast the meeting of the two sides. With `--control` nobody runs the recovery.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=64)
    lab.url, voters, pods = lab.json("endpoint", "db")["url"], lab.status()["coordinators"], lab.get("pods")
    side = lambda shard: sorted({replica["member"] for replica in shard["replicas"]}.union(voters))
    shard = min(lab.json("shards", "db"), key=lambda shard: len(side(shard)))
    apart = side(shard)
    key = next(key for n in range(9999) if shard["slots"][0] <= slot(key := f"k{n}") <= shard["slots"][1])
    hosts = [pods[name]["host"] for name in apart]
    lab.ebb("maintenance", *hosts, "--for", "1m", "--force")
    lab.until(lambda: (pod := lab.get("pods")["ebb-operator"])["pid"] and pod["host"] not in hosts, 10)
    lab.ebb("maintenance", *hosts, "--for", "0s")
    far = Client(f"redis://{lab.url.split('//')[1].split('@')[0]}@{pods[apart[0]]['address']}")
    assert far.call("SET", key, "before") == "OK"
    agents = [lab.get("hosts")[host]["pid"] for host in hosts]
    lab.ebb("chaos", "partition", *apart)
    for pid in agents:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(6)
    if "--control" not in sys.argv:
        lab.recover(apart)
    is_accepted = far.call("SET", key, "after") == "OK"
    for pid in agents:
        os.kill(pid, signal.SIGCONT)
    lab.ebb("chaos", "heal")
    lab.converges(30)
    is_kept = Client(lab.url).insist([("GET", key)], time.monotonic() + 10) == [b"after"]
    lab.expect(is_kept or not is_accepted, f"the write is kept ({is_kept}) if it was accepted ({is_accepted})")
    lab.figure = f"accepted: {is_accepted}; kept: {is_kept}"
