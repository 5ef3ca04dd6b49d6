#!/usr/bin/env python3
"""Clusters that fill every host shrink to three fifths with `--retire auto --at-once`, through a deletion of every pod.

That must free two fifths of the hosts, add no member, and move at most 1.02 times what the leavers held. The freed hosts are
killed right after `wait --hosts`, and the rest then go through a rolling reboot. Default redis-py clients must see no error,
and no INCR may count twice. $CLUSTERS and $MEMBERS set the size. With --control no host is switched off.
"""

import redis
from harness import *

control = "--control" in sys.argv
members = int(os.environ.get("MEMBERS", "15"))
names = ["db"] + [f"other{number}" for number in range(1, int(os.environ.get("CLUSTERS", "4")))]


def count(name: str) -> None:
    while not stop.wait(0.002):
        calls[name] += 1
        try:
            clients[name].incr("count")
        except Exception as error:
            errors[repr(error)[:90]] += 1


with Lab() as lab:
    lab.ebb("up", "--hosts", ",".join(f"{zone}={members // 5}" for zone in "abcde"))
    for name in names:
        lab.create(name, members=members, shards=16 * members, drainRate="1MiB")
        lab.ebb("bench", name, "--data", "16MiB", "--value-size", "4KiB", "--rate", 10, "--duration", "1s")
    clients = {name: redis.RedisCluster.from_url(lab.json("endpoint", name)["url"]) for name in names}
    calls, errors, stop = collections.Counter(), collections.Counter(), threading.Event()
    users = [threading.Thread(target=count, args=(name,), daemon=True) for name in names]
    [user.start() for user in users]

    shrink = ["scale", "--all", "--members", members * 3 // 5, "--retire", "auto", "--at-once", min(4, len(names) // 2)]
    plan, outcome = lab.json(*shrink, "--dry-run"), lab.json(*shrink)
    freed = outcome["freedHosts"]
    lab.expect(
        freed == plan["freedHosts"] and len(freed) == members * 2 // 5, "two fifths of the hosts are to be freed"
    )
    assert lab.until(lambda: lab.status()["drain"]["bytesMoved"], 30)
    lab.ebb("delete", "pods", "--all")
    lab.ebb("wait", "--hosts", *freed, "--timeout", "60s")
    if not control:
        lab.ebb("chaos", "down", *freed)
    statuses = lab.json("wait", "--all")
    moved = sum(status["drain"]["bytesMoved"] for status in statuses)
    least = sum(leaver["bytes"] for cluster in outcome["clusters"] for leaver in cluster["leaving"])
    lab.expect(moved <= 1.02 * least, "each byte moves once")
    lab.expect(all(int(name.split("-")[1]) <= members for name in lab.get("volumes")), "no member joins")

    reboot = "true" if control else '"$0" --home "$1" chaos down $EBB_HOST && "$0" --home "$1" chaos revive $EBB_HOST'
    lab.ebb("maintenance", "--all", "--rolling", "--", "sh", "-c", reboot, EBB, lab.home)
    copied = sum(status["drain"]["bytesMoved"] for status in lab.json("wait", "--all")) - moved
    lab.expect(not copied, "the reboots copy nothing")
    stop.set()
    [user.join() for user in users]
    wrong = sum(abs(int(clients[name].get("count")) - calls[name]) for name in names)
    lab.expect(not errors and not wrong, "clients see no error, and each INCR counts once")
    lab.figure = f"{len(freed)} hosts freed for {moved / least:.3f} times the least bytes; "
    lab.figure += f"{calls.total()} INCRs, off by {wrong}, errors {dict(errors)}"
