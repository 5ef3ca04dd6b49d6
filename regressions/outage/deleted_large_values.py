#!/usr/bin/env python3
"""The space of a large deletion must stop counting within about a minute, and writes must then be taken again.

A cluster holds many small keys, and large values up to its volumeSize, so it refuses writes. Every large value is
deleted, which is over 90% of the data, together with half of the small keys.

--control deletes only the large values.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=12, volumeSize="256MiB")
    lab.url = lab.json("endpoint", "db")["url"]
    client, soon = Client(lab.url, 20), lambda: time.monotonic() + 20
    small = [f"small:{n}" for n in range(60_000)]
    for at in range(0, len(small), 2000):
        client.insist([("SET", key, "x" * 100) for key in small[at : at + 2000]], soon())
    large = []
    while len(large) < 100 and client.call("SET", key := f"large:{len(large)}", value_of(key, 4 * MIB)) == "OK":
        large.append(key)
        time.sleep(0.05)
    stored = lambda: max(member["bytes"] for member in lab.members().values()) // MIB
    time.sleep(5)
    lab.say(f"{len(large)} large values, {stored()} MiB in all; a write gets: {client.call('SET', 'probe', 1)}")
    doomed = large + ([] if "--control" in sys.argv else small[::2])
    random.shuffle(doomed)
    for at in range(0, len(doomed), 2000):
        assert set(client.insist([("DEL", key) for key in doomed[at : at + 2000]], soon())) == {1}
    lab.say("deleted")
    lab.until(lambda: stored() < 64, 100, 2)
    lab.show()
    lab.figure = (
        f"{stored()} MiB still count, where under 8 MiB is left; a write gets: {client.call('SET', 'probe', 1)}"
    )
    lab.expect(stored() < 64, "the deleted values stop counting")
