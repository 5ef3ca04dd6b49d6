#!/usr/bin/env python3
"""A request that meets keys which keep expiring holds its shard up for a few round trips at most (docs/clients.md).

One client scans, one sends 8,000 reads a second, and one times reads of a key that has no deadline.
With --control the keys live for an hour.
"""

from harness import *


def median_read(least_life):
    """In milliseconds."""
    client, waits = Client(lab.url, 10), []
    client.insist([("SET", f"key:{n}", 1, "PX", least_life + 2 * n) for n in range(1000)], time.monotonic() + 20)
    end = time.monotonic() + 1.8

    def repeat(commands, pause):
        link = (own := Client(lab.url, 10)).link(own.seed)
        while time.monotonic() < end:
            link.send(commands)
            time.sleep(pause) if pause else link.read()
        link.send([("PING",)])
        while link.read() != "PONG":
            pass

    loads = [([("SCAN", 0, "COUNT", 1000, "MATCH", "none")], 0), ([("GET", "plain")] * 16, 0.002)]
    threads = [threading.Thread(target=repeat, args=load) for load in loads]
    [thread.start() for thread in threads]
    while (began := time.monotonic()) < end:
        assert client.call("GET", "plain") == b"1"
        waits.append(1000 * (time.monotonic() - began))
    [thread.join() for thread in threads]
    return sorted(waits)[len(waits) // 2]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    lab.url, figures, HOUR = lab.json("endpoint", "db")["url"], [], 3_600_000
    assert Client(lab.url).call("SET", "plain", 1) == "OK"
    for delay in ["1ms", "10ms"]:
        lab.ebb("chaos", "slow", "a", "b", "c", "--link", delay)
        lasting, expiring = median_read(HOUR), median_read(HOUR if "--control" in sys.argv else 1)
        figures.append(f"{expiring:.0f} ms against {lasting:.0f} ms with links of {delay}")
        lab.expect(expiring < 3 * lasting + 20, f"expiry adds a few round trips at most with links of {delay}")
    lab.figure = "a read took " + ", and ".join(figures)
    lab.ebb("chaos", "heal")
