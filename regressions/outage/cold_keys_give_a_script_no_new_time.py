#!/usr/bin/env python3
"""A request has one budget over all its runs, and one past a limit gets an error (docs/clients.md, Limits).

Values of 200 KB are in tables, so a member reads each in the background, and then runs the request again. One script works
for a while and then follows a chain of such keys. Another names 60 values of 7 MB, and a transaction reads whole values far
beyond what a member keeps for one request. Each must soon get its reply or `ERR`.

With --control each request has only a few keys.
"""

from heavy import *

LINKS, LARGE = (5, 5) if CONTROL else (1000, 60)
FOLLOW = """
local text, number = string.rep('\\0', 3e5), 1
for i = 1, 15 do local _ = text <= text end
for i = 1, ARGV[1] do number = redis.call('GETRANGE', KEYS[1] .. number, 0, 4) + 0 end
return number
"""
COUNT = "local found = 0 for _, key in ipairs(KEYS) do found = found + redis.call('EXISTS', key) end return found"


def ask(what, request, expected):
    began, reply = time.monotonic(), request()
    took = time.monotonic() - began
    outcome = f"{what}: {kind_of(reply)[:40]} after {took:.1f} s"
    lab.expect((reply == expected or str(reply).startswith("ERR")) and took < 8, outcome)
    return outcome


with Lab() as lab:
    small_cluster(lab, shards=1)
    link, large = proxy(lab), [f"{{k}}large{number}" for number in range(60)]
    for number in range(1, 1001):
        store(link, [("SET", f"{{k}}{number}", b"%05d" % (number + 1) + os.urandom(199_995))])
    for key in [*large, *(f"other{number}" for number in range(12))]:
        store(link, [("SET", key, os.urandom(7_000_000))])
    lab.ebb("wait", "db", "--timeout", "60s")
    large, memory = large[:LARGE], Memory(lab)
    wrong_type = link.call("HGET", large[0], "field")
    outcomes = [
        ask("chain", lambda: link.call("EVAL_RO", FOLLOW, 1, "{k}", LINKS), LINKS + 1),
        ask("KEYS", lambda: link.call("EVAL_RO", COUNT, LARGE, *large), LARGE),
        ask("transaction", lambda: transaction(link, [("HGET", key, "field") for key in large]), [wrong_type] * LARGE),
    ]
    lab.figure = f"{'; '.join(outcomes)}; a member had {memory.highest()} MiB"
