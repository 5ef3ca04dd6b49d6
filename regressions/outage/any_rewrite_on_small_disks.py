#!/usr/bin/env python3
"""On a full cluster "reads and deletions go on. So do writes that shrink a value or leave its size alone" (docs/capacity.md).

Three small disks get strings, lists, hashes, sets and sorted sets of about 1 MB, and a few strings of 8 MB. FILL says how many: until
writes are refused, or `half` of that. Then CLIENTS clients send writes of every kind that add nothing, alone, in MULTI and in scripts.
None may get OOM, no disk may run out, and 5 s after the load reads and deletions must work. SMALL_DISKS names how many of the disks
are small, so that with 1 most primaries have room, and only their follower is short.

With --control the clients only read. Needs root, for the mounts.
"""

import itertools

from heavy import *

HOSTS, DISK_MIB, SECONDS = ["a-1", "b-1", "c-1"], 500, 30
CLIENTS, SMALL_DISKS = int(os.environ.get("CLIENTS", 48)), int(os.environ.get("SMALL_DISKS", 3))
ELEMENTS, SCRIPT = [os.urandom(1000) for _ in range(950)], "return redis.call(unpack(ARGV))"
FILLS = {
    "list": ("RPUSH", *ELEMENTS),
    "hash": ("HSET", *(word for pair in enumerate(ELEMENTS) for word in pair)),
    "set": ("SADD", *ELEMENTS),
    "zset": ("ZADD", *(word for pair in enumerate(ELEMENTS) for word in pair)),
    "text": ("SET", os.urandom(1_000_000)),
    "long": ("SET", os.urandom(8_000_000)),
}


def rewrites(kind, turn):
    own = {
        "list": [("LPOP",), ("RPOP", 2), ("LTRIM", 1, -1), ("LSET", 5, os.urandom(1000))],
        "hash": [("HDEL", turn % 900), ("HSET", 940, os.urandom(1000))],
        "set": [("SPOP",), ("SREM", ELEMENTS[turn % 900])],
        "zset": [("ZPOPMIN",), ("ZREM", ELEMENTS[turn % 900]), ("ZREMRANGEBYRANK", 0, 0)],
    }
    strings = [("SETRANGE", 7, turn % 10), ("SET", FILLS["text"][1], "XX")][: 1 + (kind == "text")]
    return [*own.get(kind, strings), ("EXPIRE", 9999 + turn), ("PERSIST",)]


def free():
    return [shutil.disk_usage(lab.home / "hosts" / host / "volumes").free // MIB for host in HOSTS]


def work(client):
    link, draw = proxy(lab), random.Random(client)
    for turn in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        key = draw.choice(keys)
        name, *rest = ("TYPE",) if CONTROL else draw.choice(rewrites(key.split(":")[0], turn))
        command, began = (name, key, *rest), time.monotonic()
        if turn % 3 == 0:
            reply = transaction(link, [command, ("TYPE", key)])
        else:
            reply = link.call(*(("EVAL", SCRIPT, 1, key) if turn % 3 == 1 else ()), *command)
        replies[kind_of(reply)] += 1
        waits.append(time.monotonic() - began)


own_mounts()
with Lab() as lab:
    signal.alarm(280)
    for place, host in enumerate(HOSTS):
        lab.disk(host, DISK_MIB if place < SMALL_DISKS else 4 * DISK_MIB)
    small_cluster(lab, shards=32)
    link, keys, refusals, replies, waits = proxy(lab), [], 0, collections.Counter(), []
    while refusals < 20 and (os.environ.get("FILL") != "half" or len(keys) < 130):
        kind = "long" if len(keys) % 21 == 0 else list(FILLS)[len(keys) % 5]
        if isinstance(link.call(FILLS[kind][0], key := f"{kind}:{len(keys)}", *FILLS[kind][1:]), Refusal):
            refusals += 1
            time.sleep(0.25)
        else:
            keys.append(key)
    lab.say(f"{len(keys)} keys; MiB free: {free()}")

    memory, end, least = Memory(lab), time.monotonic() + SECONDS, DISK_MIB
    clients = together(CLIENTS, work)
    while any(client.is_alive() for client in clients):
        least = min(least, *free())
        time.sleep(0.005)
    # A gateway may refuse clients that carry megabytes more quickly than the disks take them, as in any overload.
    failures = [kind for kind in replies if kind != "done" and not kind.endswith("the cluster is overloaded")]
    lab.expect(not failures and replies["done"] > 0.9 * len(waits), f"the writes work {dict(replies)}")
    lab.expect(least > 0, f"no disk runs out: {least} MiB were left")
    lab.expect(memory.highest() <= MEMBER_BOUND_MIB, f"no member passes its bound: {memory}")
    link.call("CLIENT", "NO-TIMEOUT", "OFF")
    works = lambda: {kind_of(link.call(name, key)) for key in keys[::7] for name in ("TYPE", "DEL")} == {"done"}
    if not lab.expect(lab.until(works, 5), "reads and deletions work"):
        lab.show()
    lab.figure = f"{len(waits)} writes, the slowest in {max(waits):.1f} s; at least {least} MiB were free; {memory}"
