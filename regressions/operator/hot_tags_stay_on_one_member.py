#!/usr/bin/env python3
"""Twelve hot hash tags all have a replica on one member. Within five minutes no member holds more than four of them, there are no
more replica sets than before, and every count is exact. Every pod is deleted once the first has moved.

With --control the tags are left idle, and nothing may move.
"""

from harness import *


def holders():
    return [frozenset(replica["member"] for replica in shard["replicas"]) for shard in lab.json("shards", "db")]


def count_up(tags):
    client = Client(lab.url)
    while not stop.is_set():
        for tag in tags:
            replies = client.insist(
                [("ONCE", f"{{{tag}}}n", f"t{counts[tag] + n}", "INCR", f"{{{tag}}}n") for n in range(20)],
                time.monotonic() + 30,
            )
            assert not any(isinstance(reply, Refusal) for reply in replies), replies
            counts[tag] += 20
        time.sleep(0.1)


with Lab() as lab:
    lab.start(mib=32)
    shards, before = lab.json("shards", "db"), holders()
    ranges = [shard["slots"] for shard in shards]
    hot = [index for index, members in enumerate(before) if "db-1" in members][:12]
    tags = [next(f"t{n}" for n in range(10**6) if ranges[it][0] <= slot(f"t{n}") <= ranges[it][1]) for it in hot]
    counts, stop, control = collections.Counter(), threading.Event(), "--control" in sys.argv
    threads = [] if control else [threading.Thread(target=count_up, args=[tags[n::3]], daemon=True) for n in range(3)]
    [thread.start() for thread in threads]

    def most_held():
        now = holders()
        return max(collections.Counter(member for it in hot for member in now[it]).values())

    began = time.monotonic()
    has_moved = lab.until(lambda: holders() != before, 120, 1)
    lab.expect(bool(has_moved) != control, "shards move only under a lasting load")
    moved_after = time.monotonic() - began
    lab.ebb("delete", "pods", "--all")
    lab.converges(60)
    lab.expect(control or lab.until(lambda: most_held() <= 4, 120, 1), "no member holds over four hot shards")
    stop.set()
    [thread.join() for thread in threads]
    lab.converges(30)
    lab.expect(set(holders()) <= set(before), "no replica set is added")
    lab.expect(
        all(int(Client(lab.url).call("GET", f"{{{tag}}}n")) == counts[tag] for tag in counts), "counts are exact"
    )
    lab.figure = f"the first shard moved after {moved_after:.0f} s, and the busiest member holds {most_held()} of 12"
