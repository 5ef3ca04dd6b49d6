#!/usr/bin/env python3
"""A gateway is sealed within 5 s, even if a patient client's write is stuck at a shard. That write gets UNCERTAIN, and can't run afterwards.

Every member is frozen. --control freezes none.
"""

from harness import *
from seals import expect_seal

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    host = lab.members()["db-1"]["host"]
    served = json.loads((lab.home / "hosts" / host / "gateway/served.json").read_text())
    link = Link(("127.0.0.1", served["clusters"]["db"]["port"]), url.password, 40)
    assert [link.call("CLIENT", "NO-TIMEOUT", "ON"), link.call("INCR", "count")] == ["OK", 1]
    if "--control" not in sys.argv:
        lab.ebb("chaos", "freeze", *lab.members())
    link.send([("INCR", "count")])
    lab.ebb("maintenance", host, "--for", "10m", "--force")
    expect_seal(lab)
    reply = link.read()
    lab.expect(reply == 2 or reply.startswith("UNCERTAIN"), f"the write is answered: {reply}")
    lab.ebb("chaos", "heal")
    time.sleep(3)
    [count] = Client(url.geturl()).insist([("GET", "count")], time.monotonic() + 20)
    lab.expect(int(count) == 1 + (reply == 2), "a write that was given up doesn't run later")
