#!/usr/bin/env python3
# Expected to fail
"""A replica that its primary can't reach is left out after about a second, and the shard serves on (docs/health.md).

In five zones, the link between one shard's primary and one follower breaks while the shard is quiet. Six seconds later a client
begins to write and read sessions with SET EX and GET, and goes on for a minute.
--control gives the sessions no deadline.
"""

from harness import *

LIFE = [] if "--control" in sys.argv else ["EX", 3600]

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=10)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    client = Link((url.hostname, url.port), url.password, 10)
    assert client.call("AUTH", "proxy", url.password) == client.call("CLIENT", "NO-TIMEOUT", "OFF") == "OK"
    status = lab.ebb("status", "db").stdout
    leader = status.partition(" (leader)")[0].split()[-1]
    shard = next(it for it in lab.json("shards", "db") if it["primary"] != leader)
    follower = next(it["member"] for it in shard["replicas"] if it["member"] not in (leader, shard["primary"]))
    keys = [key for n in range(200) if slot(key := f"session:{n}") * 10 // 16384 == shard["id"]]
    assert {client.call("SET", key, "old", *LIFE) for key in keys} == {"OK"}
    time.sleep(3)

    lab.ebb("chaos", "partition", shard["primary"], "--from", follower)
    time.sleep(6)
    began, errors, served = time.monotonic(), collections.Counter(), False
    while not served and time.monotonic() < began + 60:
        replies = [client.call("SET", random.choice(keys), "new", *LIFE), client.call("GET", random.choice(keys))]
        errors.update(reply for reply in replies if isinstance(reply, Refusal))
        served = not any(isinstance(reply, Refusal) for reply in replies)
    took = time.monotonic() - began
    lab.say(f"errors: {dict(errors)}")
    lab.show()
    lab.say(f"ebb wait exits {lab.ebb('wait', 'db', '--timeout', '3s', check=False).returncode}")
    lab.expect(served and took < 20, "the shard serves within 20 s")
    lab.figure = f"{'served' if served else 'still refused'} after {took:.1f} s and {errors.total()} errors"
