"""How each family of keys is written and read. Whatever its type, a value reads as one string of items."""

import hashlib

from .record import WIDTH

APPEND = "return redis.call('APPEND', KEYS[1], ARGV[1])"
GET = "return redis.call('GET', KEYS[1])"
# A bundle is a string and three collections with the same items. The script names only the string.
BUNDLE = f"""
redis.call('HSET', 'hash:' .. KEYS[1], ARGV[1], 1)
redis.call('SADD', 'set:' .. KEYS[1], ARGV[1])
redis.call('ZADD', 'zset:' .. KEYS[1], 0, ARGV[1])
{APPEND}"""
RAISES = "error('raised at ' .. redis.call('APPEND', KEYS[1], ARGV[1]) .. ' bytes')"
ENDLESS = "redis.call('APPEND', KEYS[1], ARGV[1]) pcall(function() while true do end end)"
UNORDERED = ("set", "zset")


def family(key):
    return key.partition(":")[0]


def parts(key):
    """The other keys that each write of this one changes."""
    return [f"{it}:{key}" for it in {"pair": ["twin"], "bundle": ["hash", *UNORDERED]}.get(family(key), [])]


def writing(key, item):
    match family(key):
        case "queue":
            return "RPUSH", key, item
        case "scripted":
            return "EVAL", APPEND, 1, key, item
        case "bundle":
            return "EVAL", BUNDLE, 1, key, item
    return "APPEND", key, item


def by_hash(command):
    return "EVALSHA", hashlib.sha1(command[1].encode()).hexdigest(), *command[2:]


def measuring(key):
    return "LLEN" if family(key) == "queue" else "STRLEN", key


def in_bytes(key, result):
    """A list's commands count elements, and a string's count bytes."""
    is_count = family(key) == "queue" and result["outcome"] == "ok"
    return result | {"reply": result["reply"] * WIDTH} if is_count else result


def reading(key):
    match family(key):
        case "queue" | "jobs":
            return "LRANGE", key, 0, -1
        case "hash" | "brief-field":
            return "HKEYS", key
        case "set":
            return "SMEMBERS", key
        case "zset":
            return "ZRANGE", key, 0, -1
        case "scripted":
            return "EVAL_RO", GET, 1, key
    return "GET", key


def joined(key, reply):
    """The value in the reply to `reading(key)`, or None if the key is missing."""
    if not isinstance(reply, list):
        return reply
    return "".join(sorted(reply) if family(key) in UNORDERED else reply) or None


def read_values(session, keys):
    replies = session.insist([reading(key) for key in keys])
    return {key: value for key, it in zip(keys, replies) if (value := joined(key, it)) is not None}
