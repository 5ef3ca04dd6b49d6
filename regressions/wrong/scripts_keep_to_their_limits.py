#!/usr/bin/env python3
"""Scripts and collections keep the manual's rules on rights, limits, errors and expiry, at every kind of port.

docs/scripts.md: a script that meets a limit has its writes "dropped, with all of its transaction", and "a read-only user's
`EVAL` runs as `EVAL_RO`". No script may make a member restart. There is no trigger, so --control changes nothing.
"""

from disks import restarts
from harness import *
from tallies import Caller, local_gateway

SET = "redis.call('SET', KEYS[1], 'x') "
PAST_A_LIMIT = [
    "while true do end",
    "while true do pcall(function() while true do end end) end",
    "xpcall(function() while true do end end, function() while true do end end)",
    "local s = 'x' while true do s = s .. s end",
    "pcall(string.rep, 'x', 1e9) return 1",
    "return string.find(string.rep('a', 3000), string.rep('a-', 20) .. 'b')",
    "for i = 1, 1100 do redis.call('GET', KEYS[1] .. i) end",
    "local v = string.rep('x', 1e6) for i = 1, 40 do redis.call('SET', KEYS[1] .. i, v) end",
    "local v = string.rep('x', 6e5) redis.call('RPUSH', KEYS[1] .. 'l', v, v)",
    "local t = {} for i = 1, 60 do t = {t, t} end return cjson.encode(t)",
    "local t = {} for i = 1, 14 do t = {t, t, t, t, t, t, t, t} end return cmsgpack.pack(t)",
    "local t = {} for i = 1, 60 do t = {t, t} end return t",
]
ODD = [
    "return string.find(string.rep('a', 4e6), string.rep('a', 2e6) .. 'b', 1, true)",
    "local t = {} t[1] = t return t",
    "local function f() return 1 + f() end return f()",
    "local function f() string.gsub('a', 'a', f) end f()",
    "return cjson.decode(string.rep('[', 1e5))",
    "return cmsgpack.unpack(string.rep('\\145', 1e5))",
    "return cmsgpack.unpack('\\221\\255\\255\\255\\255')",
    "return struct.pack('c2147483647', 'x')",
    "return {struct.unpack('i4', 'abcd', -2^31)}",
    "return {unpack({}, -2^31, 2^31 - 1)}",
    "return bit.tohex(1, -2^31)",
    "return string.format('%99999d', 1)",
    "table.insert({}, -2^31, 1)",
    "return math.random(-2^31, 2^31 - 1)",
    "error(setmetatable({}, {__tostring = function() while true do end end}))",
    "error({err = 1})",
    "return {err = 'a\\r\\n+OK'}",
    "return {ok = 'a\\r\\n+OK'}",
    "return 0/0",
    "return redis.call('SET', KEYS[1] .. string.rep('k', 1e5), 1)",
    "return redis.call('SET', KEYS[1], 1, 'PX', '9223372036854775807')",
    "return redis.call('SETRANGE', KEYS[1], 2^31, 1)",
    "redis.call('SADD', KEYS[1], 1) return redis.call('SRANDMEMBER', KEYS[1], '-9223372036854775807')",
    "redis.call('ZADD', KEYS[1], 'inf', 1) return redis.call('ZINCRBY', KEYS[1], '-inf', 1)",
    "redis.call('RPUSH', KEYS[1], 1) return redis.call('LPOS', KEYS[1], 1, 'RANK', '-9223372036854775808')",
    "return " + "(" * 5000 + "1" + ")" * 5000,
    "\x1bLuaQ",
]
FORBIDDEN = [
    ["FLUSHALL"],
    ["SCAN", 0],
    ["KEYS", "*"],
    ["MULTI"],
    ["EVAL", "return 1", 0],
    ["AUTH", "x"],
    ["SET", "far", 1],
]
WRITES = [["SET", 1], ["GETDEL"], ["GETEX", "EX", 1], ["HSET", "a", 1], ["HGETEX", "EX", 1, "FIELDS", 1, "f"], ["DEL"]]
WRITES += [
    ["HGETDEL", "FIELDS", 1, "f"],
    ["HEXPIRE", 1, "FIELDS", 1, "f"],
    ["RENAME", "{r}b"],
    ["COPY", "{r}b"],
    ["EXPIRE", 1],
]
RELAY = "return redis.call(unpack(ARGV))"


def holds(what, odd):
    lab.expect(not odd, f"{what} {str(odd)[:900] if odd else ''}".strip())


def check_limits(call, name):
    kept = []
    for number, source in enumerate(PAST_A_LIMIT):
        key, began = f"{{{name}}}{number}", time.monotonic()
        reply = call(("MULTI",), ("SET", f"{key}:before", 1), ("EVAL", SET + source, 1, key), ("EXEC",))
        lab.say(f"{time.monotonic() - began:.2f} s: {source[:50]}: {str(reply)[:100]}")
        if not isinstance(reply, Refusal) or call.insist(("EXISTS", key, f"{key}:before")):
            kept.append((source, str(reply)[:80]))
    holds(f"{name}: a script past a limit leaves nothing", kept)
    broken = []
    for number, source in enumerate(ODD):
        reply = call(("EVAL", source, 1, f"{{{name}}}odd{number}"))
        lab.say(f"{source[:50]!r}: {str(reply)[:100]}")
        if str(reply).startswith("UNCERTAIN") or call(("ECHO", "next")) != b"next":
            broken.append((source[:80], str(reply)[:80]))
    holds(f"{name}: an odd script gets one reply", broken)
    replies = [(it, call(("EVAL", RELAY, 1, "{r}a", *it))) for it in FORBIDDEN]
    holds(f"{name}: a script keeps to its slot", [it for it in replies if not isinstance(it[1], Refusal)])
    call(("EVAL", SET + "error('late')", 1, key := f"{name}:raised"))
    lab.expect(call.insist(("GET", key)) == b"x", f"{name}: writes before an error stand")
    spoilers = ["rawset(_G, 'left', 1)", "rawset(string, 'left', 1)", "getmetatable('').__index.left = 1"]
    spoilers += ["setmetatable(_G, nil) left = 1", "table.insert(math, 1)", "getfenv(0).left = 1", "cjson.left = 1"]
    for source in spoilers:
        call(("EVAL", source, 1, "{r}a"))
    look = "return rawget(_G, 'left') or string.left or ('').left or math[1] or cjson.left"
    lab.expect(call(("EVAL", look, 1, "{r}a")) is None, f"{name}: a script leaves nothing for the next")


def check_read_only(address, user, name):
    link = Link(address, user.password, 20)
    assert link.call("AUTH", user.username, user.password) == "OK"
    before, passed = main.insist(("HGETALL", "{r}a")), []
    for word, *rest in WRITES:
        plain = word, "{r}a", *rest
        for command in plain, ("EVAL", RELAY, 1, "{r}a", *plain), ("EVAL", "#!lua\n" + RELAY, 1, "{r}a", *plain):
            for way in [command], [("ONCE", "{r}a", random.random(), *command)], [("MULTI",), command, ("EXEC",)]:
                link.send(way)
                reply = [link.read() for _ in way][-1]
                if not isinstance(reply[0] if isinstance(reply, list) and reply else reply, Refusal):
                    passed.append((way, reply))
    holds(f"{name}: a read-only user's writes are refused", passed)
    same = main.insist(("HGETALL", "{r}a")) == before and main.insist(("HTTL", "{r}a", "FIELDS", 1, "f")) == [-1]
    lab.expect(same and link.call("EVAL", RELAY, 1, "{r}a", "HGET", "{r}a", "f") == b"1", f"{name}: it only reads")


def check_expiry():
    """Every pod is deleted between the writes and their deadlines."""
    keys, began = [f"expiring{number}" for number in range(20)], time.monotonic()
    source = "redis.call('HSET', KEYS[1], 'brief', 1, 'long', 1) redis.call('HPEXPIRE', KEYS[1], 12000, 'FIELDS', 1, 'brief')"
    for key in keys:
        main.insist(("EVAL", source, 1, key))
    ended, gone, odd = time.monotonic(), set(), []
    lab.ebb("delete", "pods", "--all")
    while len(gone) < len(keys) and time.monotonic() < ended + 60:
        for key in keys:
            fields = main.insist(("HKEYS", key))
            if fields == [b"long"] and time.monotonic() >= began + 12:
                gone.add(key)
            elif fields != [b"brief", b"long"] or key in gone:
                odd.append((key, fields))
    lab.ebb("delete", "pods", "--all")
    odd += [key for key in keys if main.insist(("HLEN", key)) != 1]
    holds("a field expires no earlier than its deadline, and stays gone", odd)


with Lab() as lab:
    signal.alarm(280)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=4)
    lab.load(1)
    user = urllib.parse.urlparse(lab.json("user", "add", "db", "reports", "--read-only")["url"])
    local, _ = local_gateway(lab, 6379, "default,reports")
    main, before = Caller(lab.url), restarts(lab)
    main.insist(("HSET", "{r}a", "f", 1))
    for name, call in ("host", main), ("local", Caller(local)):
        check_limits(call, name)
        check_read_only(call.address, user, name)
    lab.expect(restarts(lab) == before, "no member restarted")
    check_expiry()
    lab.figure = f"{len(PAST_A_LIMIT)} scripts past limits, and {len(ODD)} odd ones"
