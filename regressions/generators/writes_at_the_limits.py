#!/usr/bin/env python3
"""No load stops a cluster, stalls its members or takes them past their bounds (docs/capacity.md and docs/deploy.md).

SEED draws the disks (empty, nearly full or full), 1 to 128 clients, whether a shrink runs, and each client's requests. They are
every writing command, on the largest values, alone, in MULTI and in scripts. FILL, CLIENTS and SHRINK override the draw.

- A member stays within `cacheSize` plus 256 MiB, and a gateway grows by at most 512 MiB.
- No disk runs out, no process restarts, and each refusal is one that the manual names.
- Behind one client's requests, another is answered within 0.5 s, and no shard fails over. The time for which a replica
  of its key waited for a processor doesn't count.
- Reads and deletions work within 5 s of the load's end, and a key that only a bystander wrote has its value.

With --control the clients only read. Needs root, for the mounts. Give it TIMEOUT=600.
"""

import contextlib

from heavy import *

SEED, SECONDS, DISK_MIB = int(os.environ.get("SEED", "1")), int(os.environ.get("SECONDS_OF_LOAD", 25)), 600
dice = random.Random(SEED)
# Any six seeds in a row have each kind of disk with and without a shrink.
FILL = os.environ.get("FILL", ["empty", "nearly", "full"][SEED % 3])
SHRINK = bool(int(os.environ.get("SHRINK", SEED % 2)))
CLIENTS = int(os.environ.get("CLIENTS", dice.choice([1, 1, 4, 16, 48, 128, 128])))
HOSTS = [f"{zone}-{number}" for zone in "abc" for number in range(1, 2 + SHRINK)]
NOISE, LONGEST = dice.randbytes(9 * MIB), 8 * MIB
# Collections have just under 1 MiB, in a few long elements or in many short ones.
ELEMENTS = [
    [NOISE[at : at + size] for at in range(0, count * size, size)] for size, count in [(1000, 980), (8, 40_000)]
]
SCRIPT = """local at, last = 1
while at <= #ARGV do local count = tonumber(ARGV[at]) last = redis.pcall(unpack(ARGV, at + 1, at + count)) at = at + count + 1 end
return last"""
KINDS = ["text", "list", "hash", "set", "zset"]
# What a sound cluster may answer, beside the errors of the commands themselves.
EXPECTED = ("done", "ERR", "WRONGTYPE", "OOM", "UNCERTAIN")


def noise(draw, size):
    return NOISE[(at := draw.randrange(MIB)) : at + size]


def filling(kind, key, draw, is_short=False):
    elements = ELEMENTS[is_short]
    if kind == "text":
        return ("SET", key, noise(draw, draw.choice([LONGEST, LONGEST - 9999, MIB])))
    if kind in ("list", "set"):
        return ("RPUSH" if kind == "list" else "SADD", key, *elements)
    return ("HSET" if kind == "hash" else "ZADD", key, *(word for pair in enumerate(elements) for word in pair))


def writes(kind, key, other, draw):
    """Every writing command that suits a key of this kind. `other` has the same kind and slot."""
    element, number, fields = draw.choice(ELEMENTS[0]), draw.randrange(900), ("FIELDS", 1, draw.randrange(900))
    later = int(time.time()) + 9999
    of_any = [
        *((name, key, 999_999) for name in ("EXPIRE", "PEXPIRE")),
        *[("EXPIREAT", key, later), ("PEXPIREAT", key, later * 1000), ("PERSIST", key)],
        *((name, other) for name in ("DEL", "UNLINK")),
        *[("RENAME", other, f"{other}+"), ("RENAMENX", f"{other}+", other), ("COPY", key, other, "REPLACE")],
    ]
    if kind == "text":
        value = noise(draw, draw.choice([LONGEST, LONGEST, MIB, 100_000]))
        return of_any + [
            *((name, draw.choice([key, other]), value) for name in ("SET", "SETNX", "GETSET", "MSET", "MSETNX")),
            *[("SET", key, value, "XX", "GET"), ("MSET", key, value, other, value), ("DELIFEQ", other, value)],
            *[("SETEX", key, 9999, value), ("PSETEX", key, 999_999, value), ("GETEX", key, "EX", 9999)],
            *[("APPEND", key, "x"), ("SETRANGE", key, number, "x"), ("SETRANGE", other, LONGEST - 1, "x")],
            ("GETDEL", other),
            *((name, f"{key}#") for name in ("INCR", "DECR")),
            *((name, f"{key}#", 2) for name in ("INCRBY", "DECRBY", "INCRBYFLOAT")),
        ]
    own = {
        "list": [
            *((name, key, element) for name in ("LPUSH", "RPUSH", "LPUSHX", "RPUSHX")),
            *[("LPOP", key), ("RPOP", key, 2), ("LMPOP", 2, other, key, "LEFT"), ("LTRIM", key, 1, -1)],
            *[("LSET", key, 5, element), ("LINSERT", key, "BEFORE", element, "x"), ("LREM", key, 1, element)],
            *[("LMOVE", key, other, "LEFT", "RIGHT"), ("RPOPLPUSH", key, key)],
        ],
        "hash": [
            *((name, key, number, element) for name in ("HSET", "HMSET", "HSETNX")),
            *((name, key, "count", 1) for name in ("HINCRBY", "HINCRBYFLOAT")),
            *((name, key, 999_999, *fields) for name in ("HEXPIRE", "HPEXPIRE")),
            *[("HEXPIREAT", key, later, *fields), ("HPEXPIREAT", key, later * 1000, *fields)],
            *[("HDEL", key, number), ("HGETDEL", key, *fields), ("HPERSIST", key, *fields)],
            *[("HGETEX", key, "EX", 9999, *fields), ("HSETEX", key, "EX", 9999, *fields, element)],
        ],
        "set": [
            *[("SADD", key, number), ("SREM", key, element), ("SPOP", key), ("SMOVE", key, other, element)],
            *((name, other, key, other) for name in ("SUNIONSTORE", "SINTERSTORE", "SDIFFSTORE")),
        ],
        "zset": [
            *((name, key, number, element) for name in ("ZADD", "ZINCRBY")),
            *[("ZREM", key, element), ("ZPOPMIN", key), ("ZPOPMAX", key), ("ZMPOP", 2, other, key, "MIN")],
            *[("ZREMRANGEBYRANK", key, 0, 0), ("ZREMRANGEBYSCORE", key, number, number)],
            *[("ZREMRANGEBYLEX", key, b"[" + element, b"[" + element), ("ZRANGESTORE", other, key, 0, -1)],
            *((name, other, 2, key, other) for name in ("ZUNIONSTORE", "ZINTERSTORE", "ZDIFFSTORE")),
        ],
    }
    return of_any + own[kind]


def command(tag, draw):
    kind = draw.choice(KINDS)
    key = f"{{{tag}}}{kind}"
    return ("TYPE", key) if CONTROL else draw.choice(writes(kind, key, f"{key}:{draw.randrange(4)}", draw))


def request(link, draw):
    """Returns its form and its reply."""
    tag, form = draw.randrange(tags), draw.choice(["alone", "alone", "once", "multi", "script"])
    if form == "alone":
        return form, link.call(*command(tag, draw))
    if form == "once":
        return form, link.call("ONCE", f"{{{tag}}}", draw.random(), *command(tag, draw))
    commands, size = [], 0
    for _ in range(draw.choice([1, 3, 10, 40])):
        one = command(tag, draw)
        size += sum(len(word) for word in one if isinstance(word, bytes))
        commands += [one] * (size < 30 * MIB)
    if form == "multi":
        return form, transaction(link, commands)
    return form, link.call("EVAL", SCRIPT, 1, f"{{{tag}}}", *(word for it in commands for word in (len(it), *it)))


def work(client):
    link, draw = proxy(lab), random.Random(f"{SEED} {client}")
    while time.monotonic() < end:
        try:
            form, reply = request(link, draw)
        except OSError as error:
            link, form, reply = proxy(lab), "any", Refusal(f"the connection failed: {error}")
        replies[kind_of(reply)[:60]] += 1
        forms[form] += not isinstance(reply, Refusal)


def queued_seconds(members):
    """How long each member's thread for requests has waited for a processor. That is the machine's doing, and no request's."""
    seconds = {}
    for member in members:
        with contextlib.suppress(OSError):
            seconds[member] = int(pathlib.Path(f"/proc/{pids[member]}/schedstat").read_text().split()[1]) / 1e9
    return seconds


def replicas_of(key):
    shard = next(it for it in maps[-1] if it["slots"][0] <= slot(key) <= it["slots"][1])
    return [replica["member"] for replica in shard["replicas"]]


def watch_the_map():
    while time.monotonic() < end:
        maps.append(lab.json("shards", "db"))
        time.sleep(0.2)


def failed_over():
    """A move changes an epoch too, but only a failover leaves a shard with under three full replicas."""
    is_whole = lambda shard: sum(replica["full"] for replica in shard["replicas"]) >= 3
    is_calm = lambda shard, first: is_whole(shard) and (SHRINK or shard["epoch"] == first["epoch"])
    return {shard["id"] for shards in maps for shard, first in zip(shards, maps[0]) if not is_calm(shard, first)}


def stand_by():
    link = proxy(lab)
    while time.monotonic() < end:
        before = queued_seconds(replicas_of(key := random.choice(list(kept))))
        began, reply = time.monotonic(), link.call("GET", key)
        waits.append(time.monotonic() - began)
        queued = [after - before[member] for member, after in queued_seconds(before).items()]
        own_waits.append(waits[-1] - max(queued, default=0))
        reads[kind_of(reply) if isinstance(reply, Refusal) or reply == kept[key] else "wrong"] += 1
        time.sleep(0.01)


def free():
    return min(shutil.disk_usage(lab.home / "hosts" / host / "volumes").free for host in HOSTS) // MIB


def fill(link):
    """Returns the number of tags, each with a key of every kind."""
    tag, refusals = 0, 0
    while refusals < 20 and (tag < 8 or FILL == "full" or FILL == "nearly" and free() > 230):
        fillings = [filling(kind, f"{{{tag}}}{kind}", dice, is_short=tag % 4 == 3) for kind in KINDS]
        refused = sum(isinstance(link.call(*it), Refusal) for it in fillings)
        tag, refusals = tag + (refused < len(KINDS)), refusals + refused
        time.sleep(0.25 * refused + 0.1 * (free() < 300))
    return tag


def restarts():
    return {name: pod["restarts"] for name, pod in lab.get("pods").items() if pod["restarts"]}


own_mounts()
with Lab() as lab:
    signal.alarm(500)
    for host in HOSTS:
        lab.disk(host, DISK_MIB)
    small_cluster(lab, ",".join(f"{zone}={1 + SHRINK}" for zone in "abc"), members=len(HOSTS), shards=32)
    link, waits, own_waits = proxy(lab), [], []
    replies, forms, reads = (collections.Counter() for _ in range(3))
    kept = {f"kept:{number}": dice.randbytes(20) for number in range(100)}
    store(link, [("SET", *pair) for pair in kept.items()])
    drawn = {it[0].lower() for kind in KINDS for it in writes(kind, "", "", dice)}
    named = {it[0].decode() for it in link.call("COMMAND") if "write" in it[2]}
    lab.expect(named - drawn <= {"once", "flushall", "flushdb"}, f"every write is drawn: {named - drawn}")
    memory = Memory(lab)
    time.sleep(1)
    idle_gateway, tags = memory.highest("gateway"), fill(link)
    lab.say(f"seed {SEED}: {CLIENTS} clients, {tags} tags, {free()} MiB free")

    pids = {name: pod["pid"] for name, pod in lab.get("pods").items() if pod["role"] == "member"}
    maps = [lab.json("shards", "db")]
    # On disks that are too full for the shrink, it is refused or waits. Either way the rest must hold.
    shrink = SHRINK and lab.ebb("scale", "db", "--members", 3, "--force", check=False)
    end, least = time.monotonic() + SECONDS, DISK_MIB
    clients = together(CLIENTS, work) + together(1, lambda _: stand_by()) + together(1, lambda _: watch_the_map())
    while any(client.is_alive() for client in clients):
        least = min(least, free())
        time.sleep(0.005)

    began = time.monotonic()
    probes = [(name, f"{{{tag}}}set") for tag in range(tags) for name in ("TYPE", "DEL")]
    works = lambda: set(map(kind_of, calls(link, probes))) == {"done"}
    if not lab.expect(lab.until(works, 5) and time.monotonic() - began < 5, "reads and deletions work within 5 s"):
        lab.show()
    recovery = time.monotonic() - began
    lab.expect(calls(link, [("GET", key) for key in kept]) == list(kept.values()), "the other keys are as they were")
    lab.expect(all(kind.startswith(EXPECTED) for kind in replies), "each refusal is a known one")
    lab.expect(not reads["wrong"], f"a bystander reads what it wrote: {dict(reads)}")
    lab.expect(replies["done"] > 0, "some writes work")
    lab.expect(least > 0, "no disk runs out")
    lab.expect(not restarts(), f"no process restarts: {restarts()}")
    lab.expect(memory.highest() <= MEMBER_BOUND_MIB, f"no member passes {MEMBER_BOUND_MIB} MiB")
    growth = memory.highest("gateway") - idle_gateway
    lab.expect(growth <= GATEWAY_GROWTH_MIB, f"no gateway grows by over {GATEWAY_GROWTH_MIB} MiB")
    if CLIENTS == 1:
        lab.expect(max(own_waits) <= 0.5, "another client waits for at most 0.5 s")
        lab.expect(set(reads) == {"done"}, "it gets no error")
        maps.append(lab.json("shards", "db"))
        if not lab.expect(not failed_over(), f"no shard fails over: {failed_over()}"):
            lab.say(lab.ebb("events", "db").stdout)
    if shrink and shrink.returncode == 0 and FILL == "empty":
        for tag in range(tags):
            store(
                link, [("DEL", *(f"{{{tag}}}{kind}:{n}{it}" for kind in KINDS for n in range(4) for it in ("", "+")))]
            )
        lab.converges(120, 3)
    lab.say(f"{dict(replies)}; done: {dict(forms)}")
    lab.figure = (
        f"seed {SEED}, {FILL}, {CLIENTS} clients{', a shrink' * SHRINK}: {replies['done']} of {replies.total()} writes, "
        f"members at {memory.highest()} MiB, gateways grew by {growth}, {least} MiB free, "
        f"a read waited {max(waits):.2f} s ({max(own_waits):.2f} beside processors), deletions took {recovery:.1f} s"
    )
