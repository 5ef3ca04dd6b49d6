#!/usr/bin/env python3
"""An export that has a client's later write also has its earlier UNCERTAIN one, if that ever takes effect.

Two followers' disks take 4 s for a sync. The client's first write gets UNCERTAIN, and its next, to another shard, gets OK.
The export begins after both. With --control the disk is sound.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=3)
    url, shards = urllib.parse.urlparse(lab.json("endpoint", "db")["url"]), lab.json("shards", "db")
    holders = lambda shard: {replica["member"] for replica in shard["replicas"]}
    primaries = {shard["primary"] for shard in shards}
    pairs = [(one, other) for one in shards for other in shards if not (holders(one) - primaries) & holders(other)]
    first, second = max(pairs, key=lambda pair: len(holders(pair[0]) - primaries))
    slow = holders(first) - primaries

    def key_in(shard, prefix):
        keys = (f"{prefix}:{n}" for n in range(100_000))
        return next(key for key in keys if shard["slots"][0] <= slot(key) <= shard["slots"][1])

    order, payment = key_in(first, "order"), key_in(second, "payment")
    link = Link((url.hostname, url.port), url.password, 40)
    assert link.call("AUTH", "proxy", url.password) == link.call("CLIENT", "NO-TIMEOUT", "OFF") == "OK"
    assert link.call("SET", order, "old-order") == link.call("SET", payment, "old-payment") == "OK"
    if "--control" not in sys.argv:
        lab.ebb("chaos", "slow", *slow, "--disk", "4s")
        time.sleep(0.6)
    replies = [link.call("SET", order, "new-order"), link.call("SET", payment, "new-payment")]
    lab.say(f"with {slow} slow, the writes got {replies}")
    export = lab.ebb("export", "db", check=False)
    lab.say(f"the export exited {export.returncode} {export.stderr}")
    lab.ebb("chaos", "heal")
    live = Client(url.geturl()).insist([("GET", order), ("GET", payment)], time.monotonic() + 30)
    exported = sorted(word for word in export.stdout.split() if word.startswith(("old-", "new-")))
    lab.figure = f"the writes got {[it[:9] for it in replies]}, the export has {exported}, the cluster {live}"
    is_torn = export.returncode == 0 and exported == ["new-payment", "old-order"] and live[0] == b"new-order"
    lab.expect(not is_torn, "the export is a state that the cluster had")
