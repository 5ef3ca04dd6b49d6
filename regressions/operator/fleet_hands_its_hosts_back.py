#!/usr/bin/env python3
"""Clusters that fill every host shrink to three fifths with `--retire auto --at-once`, through a deletion of every pod.

That must free two fifths of the hosts, add no member, and move at most 1.02 times what the leavers held. The freed hosts are
killed right after `wait --hosts`, and the rest then go through a rolling reboot. Default redis-py clients must see no error,
and no INCR may count twice. With --control no host is switched off.

$CLUSTERS and $MEMBERS, a multiple of 5, set the size, and the time limits grow with it. With over 50 members to a core, the
restart needs more processor time than fits in redis-py's wait. A call may then get `UNCERTAIN` after that wait, but only between
the deletion and its cluster's next answer. This takes a whole machine of 32 cores:

    CLUSTERS=40 MEMBERS=90 TIMEOUT=1300 regressions/run operator/fleet_hands_its_hosts_back.py
"""

import redis
from harness import *

control = "--control" in sys.argv
members = int(os.environ.get("MEMBERS", "15"))
names = ["db"] + [f"other{number}" for number in range(1, int(os.environ.get("CLUSTERS", "4")))]
slack = max(1, (len(names) * members / 60) ** 0.5)


def count(name: str) -> None:
    while not stop.wait(0.002):
        is_after_the_deletion, sent = deleted.is_set(), time.monotonic()
        try:
            clients[name].incr("count")
            calls[name] += 1
            if is_after_the_deletion:
                restarting.discard(name)
        except Exception as error:
            # A write that has been sent to its shard is given up after 3.5 s.
            has_waited = time.monotonic() - sent > 3
            if name in restarting and has_waited and str(error).startswith("UNCERTAIN"):
                excused[name] += 1
                unsure[name] += not str(error).startswith("UNCERTAIN not run")
            else:
                errors[f"{type(error).__name__}: {error}"[:90]] += 1


def busy_seconds() -> float:
    user, nice, system = map(int, pathlib.Path("/proc/stat").read_text().split()[1:4])
    return (user + nice + system) / 100


def within(seconds: int) -> list[str]:
    return ["--timeout", f"{seconds * slack:.0f}s"]


def placed() -> set[tuple[int, str]]:
    """The shard and the member of every replica."""
    shards = [shard for name in names for shard in lab.json("shards", name)]
    return {(shard["id"], replica["member"]) for shard in shards for replica in shard["replicas"]}


with Lab() as lab:
    signal.alarm(int(150 * slack))
    lab.ebb("up", "--hosts", ",".join(f"{zone}={members // 5}" for zone in "abcde"))
    for name in names:
        spec = lab.spec(name, members=members, shards=min(16 * members, 1024), drainRate="1MiB")
        lab.ebb("apply", "-f", "-", stdin=spec)
        lab.ebb("wait", name, *within(40))
        lab.ebb("bench", name, "--data", "16MiB", "--value-size", "4KiB", "--rate", 10, "--duration", "1s")
    clients = {name: redis.RedisCluster.from_url(lab.json("endpoint", name)["url"]) for name in names}
    calls, errors, stop = collections.Counter(), collections.Counter(), threading.Event()
    excused, unsure, restarting, deleted = collections.Counter(), collections.Counter(), set(), threading.Event()
    users = [threading.Thread(target=count, args=(name,), daemon=True) for name in names]
    [user.start() for user in users]

    before, at_once = placed(), min(4, max(1, len(names) // 2))
    lab.say(f"{len(names)} clusters of {members} are loaded")
    shrink = ["scale", "--all", "--members", members * 3 // 5, "--retire", "auto", "--at-once", at_once]
    plan, outcome = lab.json(*shrink, "--dry-run"), lab.json(*shrink)
    freed = outcome["freedHosts"]
    lab.expect(
        freed == plan["freedHosts"] and len(freed) == members * 2 // 5, "two fifths of the hosts are to be freed"
    )
    assert lab.until(lambda: lab.status()["drain"]["bytesMoved"], 30 * slack)
    if len(names) * members > 50 * len(os.sched_getaffinity(0)):
        restarting.update(names)
    began, worked = time.monotonic(), busy_seconds()
    lab.ebb("delete", "pods", "--all")
    deleted.set()
    if restarting:
        lab.expect(lab.until(lambda: not restarting, 30), "every cluster answers within 30 s")
        lab.say(f"that took {time.monotonic() - began:.1f} s, and {busy_seconds() - worked:.0f} s of processor time")
    lab.ebb("wait", "--hosts", *freed, *within(60))
    lab.say(f"they are safe to stop; errors so far: {dict(errors)}")
    if not control:
        lab.ebb("chaos", "down", *freed)
    statuses = lab.json("wait", "--all", *within(150))
    moved = sum(status["drain"]["bytesMoved"] for status in statuses)
    least = sum(leaver["bytes"] for cluster in outcome["clusters"] for leaver in cluster["leaving"])
    lab.expect(moved <= 1.02 * least, f"each byte moves once: {moved} for the leavers' {least}")
    # The same from the maps, which doesn't rest on the drain's own count.
    leavers = {leaver["member"] for cluster in outcome["clusters"] for leaver in cluster["leaving"]}
    new, held = len(placed() - before), sum(member in leavers for _, member in before)
    lab.expect(new <= 1.02 * held, f"{new} replicas are new, for the leavers' {held}")
    lab.expect(all(int(name.split("-")[1]) <= members for name in lab.get("volumes")), "no member joins")
    served = calls.copy()
    lab.expect(
        lab.until(lambda: all(calls[name] > served[name] + 100 for name in names), 30 * slack) and not errors,
        f"switching the hosts off costs clients nothing {dict(errors) or ''}",
    )

    reboot = "true" if control else '"$0" --home "$1" chaos down $EBB_HOST && "$0" --home "$1" chaos revive $EBB_HOST'
    lab.ebb("maintenance", "--all", "--rolling", "--no-late-reboots", "--", "sh", "-c", reboot, EBB, lab.home)
    copied = sum(status["drain"]["bytesMoved"] for status in lab.json("wait", "--all")) - moved
    lab.expect(not copied, "the reboots copy nothing")
    stop.set()
    [user.join() for user in users]
    surplus = {name: int(clients[name].get("count")) - calls[name] for name in names}
    wrong = sum(max(-more, more - unsure[name], 0) for name, more in surplus.items())
    lab.expect(not errors and not wrong, "clients see no error, and each INCR counts once")
    lab.figure = f"{len(freed)} hosts freed for {moved / least:.3f} times the least bytes; "
    lab.figure += f"{calls.total()} INCRs, off by {wrong}, errors {dict(errors)}, {excused.total()} more in the restart"
