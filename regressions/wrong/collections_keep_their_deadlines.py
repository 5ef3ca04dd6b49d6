#!/usr/bin/env python3
"""Collections keep their contents and deadlines, and those of fields, wherever their data goes (docs/collections.md).

They go through failovers, a split of the shards, a shrink, a cold start, a restore and an export. A script reads each by a
key that it doesn't name, which makes it run again. Last, a full cluster must let a script release a lock, and drop the rest.

--control leaves out the failovers.
"""

from harness import *
from tallies import Caller

TAGS = [f"{{kept{number}}}" for number in range(40)]
LOOK = """
local tag, call = KEYS[1], redis.call
local runs = call('INCR', tag .. ':looks')
return {runs, call('HGETALL', tag .. ':h'), call('LRANGE', tag .. ':l', 0, -1), call('ZRANGE', tag .. ':z', 0, -1, 'WITHSCORES'),
  call('SCARD', tag .. ':s'), call('HPEXPIRETIME', tag .. ':h', 'FIELDS', 1, 'lasting')[1],
  call('HPEXPIRETIME', tag .. ':h', 'FIELDS', 1, 'day')[1], call('HPEXPIRETIME', tag .. ':copy', 'FIELDS', 1, 'day')[1],
  call('PEXPIRETIME', tag .. ':z'), call('EXISTS', tag .. ':gone')}
"""
BINARY, DEADLINE, looks = bytes(range(256)), int(time.time() + 86400) * 1000, collections.Counter()
WANTED = [[b"lasting", BINARY, b"day", b""], [BINARY, b"", b"x" * 70_000], [b"b", b"-inf", b"a", b"0.1"], 3000, -1]


def check(cluster, when):
    call, odd, late = Caller(lab.json("endpoint", cluster)["url"]), [], 0
    for tag in TAGS:
        seen = call.insist(("ONCE", tag, f"{cluster} {when}", "EVAL", LOOK, 1, tag))
        looks[tag] += cluster == "db"
        if isinstance(seen, Refusal) or seen[:6] != [looks[tag] + (cluster != "db"), *WANTED] or seen[9]:
            odd.append((tag, str(seen)[:60], str(seen)[-120:]))
        elif not all(DEADLINE <= it < DEADLINE + 10_000 for it in seen[6:9]):
            odd.append((tag, [it - DEADLINE for it in seen[6:9]]))
        else:
            late = max(late, max(seen[6:9]) - DEADLINE)
    lab.expect(not odd, f"{when}, all is as it was, and at most {late} ms late {odd[:3] or ''}")


def check_a_full_cluster():
    lab.create("full", members=3, coordinators=3, shards=1, volumeSize="256MiB")
    caller = Caller(lab.json("endpoint", "full")["url"])
    caller.insist(("MSET", "{f}lock", 1, "{f}other", 1), ("SADD", "{f}set", 1, 2))
    call = lambda command: next(it for it in map(caller, [command] * 5) if not str(it).startswith("MOVED"))
    fill = lambda: str(call(("SET", os.urandom(8), os.urandom(MIB)))).startswith("OOM")
    assert lab.until(fill, 90, 0.01), "it never filled"
    grows = "redis.call('DEL', KEYS[1]) redis.pcall('RPUSH', '{f}list', string.rep('x', 1000)) return 1"
    replies = [call(("EVAL", grows, 1, "{f}other")), call(("EXISTS", "{f}other", "{f}list"))]
    replies += [call(("EVAL", "return redis.call('DEL', KEYS[1])", 1, "{f}lock")), call(("SREM", "{f}set", 1))]
    held = str(replies[0]).startswith("OOM") and replies[1:] == [1, 1, 1]
    lab.expect(held, f"a full cluster drops a script that adds data, and runs one that deletes: {replies}")


with Lab() as lab:
    signal.alarm(280)
    lab.ebb("up", "--hosts", "a=2,b=2,c=1,d=1")
    spec = {"members": 6, "coordinators": 3, "backup": {"to": (store := f"file://{lab.root}/archive")}}
    lab.create(shards=2, **spec)
    lab.load(1)
    call = Caller(lab.url)
    for tag in TAGS:
        h, writes = f"{tag}:h", [("RPUSH", f"{tag}:l", *WANTED[1]), ("SADD", f"{tag}:s", *range(3000))]
        writes += [("HSET", h, *WANTED[0], "brief", 1), ("HPEXPIREAT", h, DEADLINE, "FIELDS", 1, "day")]
        writes += [("HPEXPIRE", h, 1, "FIELDS", 1, "brief"), ("COPY", h, f"{tag}:copy")]
        writes += [("ZADD", tag, 0.1, "a", "-inf", "b"), ("PEXPIREAT", tag, DEADLINE), ("RENAME", tag, f"{tag}:z")]
        writes += [("HSETEX", f"{tag}:gone", "PX", 1, "FIELDS", 1, "brief", 1)]
        assert not isinstance(reply := call.insist(("MULTI",), ("ONCE", tag, "fill"), *writes, ("EXEC",)), Refusal), (
            reply
        )
    lab.fill(80, "ballast")
    check("db", "at first")
    for zone in "" if "--control" in sys.argv else "abcd":
        lab.ebb("chaos", "partition", zone)
        check("db", f"with zone {zone} cut off")
        lab.ebb("chaos", "heal")
        lab.converges(90)
    lab.ebb("backup", "create", "db")
    lab.create(shards=8, **spec)
    check("db", "after a split")
    lab.scale(4)
    lab.converges(90, 4)
    lab.ebb("down")
    time.sleep(3)
    lab.ebb("up")
    lab.converges(90)
    check("db", "after a shrink and a cold start")
    lab.ebb("backup", "create", "db")
    lab.ebb("restore", "restored", "--from", store)
    lab.ebb("wait", "restored", "--timeout", "90s")
    check("restored", "after a restore")
    lab.ebb("delete", "cluster", "restored", "--destroy-data", "restored")
    lab.create("imported", members=3, coordinators=3, shards=4)
    words = [EBB, "--home", lab.home]
    export = subprocess.run([*words, "export", "db", "--match", "{kept*"], stdout=subprocess.PIPE, check=True).stdout
    for flags in [], [], ["--only-missing"]:
        subprocess.run([*words, "import", "imported", "-f", "-", *flags], input=export, check=True)
    check("imported", "after three imports")
    check_a_full_cluster()
    lab.figure = f"{len(TAGS)} tags"
