#!/usr/bin/env python3
"""A follower of a 200 MiB shard is replaced while three clients overwrite one of its keys as fast as they can.

Links take 10 ms, so that the result depends little on the machine's speed. The drain must end within 40 s, while the
load goes on, and move at most 1.5 times the least. Ebb may slow the hot clients, but not stop anyone for 5 s.
With --control the key is written 20 times a second by each.
"""

import itertools

from crowds import *

with Lab() as lab:
    lab.start(mib=8)
    lab.expect(not lab.fill(200, "{hot}", 16384), "200 MiB go into one slot")
    lab.ebb("chaos", "slow", *"abcde", "--link", "10ms")
    writes, acks = [("SET", "{hot}key", os.urandom(16384))] * (1 if CONTROL else 128), []

    def overwrite(client):
        if count := client.batch(writes).count("OK"):
            acks.append((time.monotonic(), count))
        return count

    hot = [Repeat(lambda client=Client(lab.url, 10): overwrite(client), 0.05 if CONTROL else 0) for _ in range(3)]
    time.sleep(3)
    shard = next(s for s in lab.json("shards", "db") if s["slots"][0] <= slot("hot") <= s["slots"][1])
    drain = Drain(lab, next(r["member"] for r in shard["replicas"] if r["member"] != shard["primary"]))
    drain.ends(40, 1.5)
    ended = time.monotonic()
    finish(*hot)
    during = sorted(ack for ack in acks if drain.began <= ack[0] <= ended)
    times = [drain.began, *(at for at, _ in during), ended]
    stall = max(*(later - at for at, later in itertools.pairwise(times)), *(writer.stall for writer in lab.writers))
    lab.expect(during and stall < 5, "the load goes on, and no write stalls for 5 s")
    lab.figure += (
        f", under {sum(count for _, count in during) * 16384 / 1e6 / (ended - drain.began):.0f} MB/s on one key"
    )
    lab.converges(20, 15)
