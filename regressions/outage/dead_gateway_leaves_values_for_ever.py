#!/usr/bin/env python3
"""Deleted values stop counting within about a minute, even if their gateway dies.

A queue is filled with values of 1 MiB, and emptied with a pipeline of `GETDEL`. Just afterwards the process that served the
client is killed, and comes back. After six such rounds at most, every key has been deleted. 75 s later the members must hold
next to nothing, and take writes. `--control` kills the process 3 s after each pipeline.
"""

from harness import *

CONTROL, VALUE = "--control" in sys.argv, os.urandom(MIB)

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=8, volumeSize="200MiB")
    client = Client(lab.json("endpoint", "db")["url"])
    stored = lambda: max(member["bytes"] for member in lab.status()["members"]) // MIB

    def connect():
        for _ in range(100):
            try:
                link = Link(client.seed, client.password, 30)
                assert link.call("AUTH", "proxy", client.password) == "OK"
                return link
            except OSError:
                time.sleep(0.1)

    for turn in range(6):
        link, keys = connect(), [f"job:{turn}:{number}" for number in range(60)]
        keys = [key for key in keys if link.call("SET", key, VALUE) == "OK"]
        link.send([("GETDEL", key) for key in keys])
        assert all(link.read() == VALUE for _ in keys)
        time.sleep(3 if CONTROL else 0)
        lab.ebb("chaos", "kill", "endpoint")
        lab.say(f"{len(keys)} jobs were queued and taken; a member holds {stored()} MiB")

    link = connect()
    lab.until(lambda: stored() < 20, 75, 1)
    cursor, left = None, []
    while cursor != b"0":
        cursor, page = link.call("SCAN", cursor or 0, "COUNT", 1000)
        left += page
    assert not left, left
    reply = link.call("SET", "one more", "x")
    lab.expect(stored() < 20, "with no key left, a member holds under 20 MiB")
    lab.expect(reply == "OK", f"the empty cluster takes a write ({reply[:60]})")
    lab.figure = f"with no key left, a member holds {stored()} MiB, and the cluster is {lab.status()['state']}"
