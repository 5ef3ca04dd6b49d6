#!/usr/bin/env python3
"""Scripts run as in Valkey, within 1,000,000 steps (docs/scripts.md, Limits). One that fits on 0.6.0 must still fit.

`pcall(f, x)` cost 15 steps with its loop, and now costs 49. One script reads a key 10,000 times by `pcall(redis.call, ...)`, and
one checks 30,000 numbers by `pcall(check, n)`. On 0.6.0 they take 740,000 and 450,000 steps. --control calls both directly.
"""

from heavy import *

CALL = "{}({})" if CONTROL else "pcall({}, {})"
SCRIPTS = {
    "reads": "for n = 1, 10000 do " + CALL.format("redis.call", "'GET', KEYS[1]") + " end",
    "checks": "local function check(n) return n end for n = 1, 30000 do " + CALL.format("check", "n") + " end",
}

with Lab() as lab:
    small_cluster(lab, shards=1)
    link, figures = proxy(lab), []
    for name, source in SCRIPTS.items():
        # Up to five tries, so that the steps decide, and not a crowded machine.
        replies = [link.call("EVAL", source + " return os.clock() * 1e8", 1, "key") for _ in range(5)]
        steps = next((reply for reply in replies if isinstance(reply, int)), None)
        figures.append(f"{name}: {f'{steps} steps' if steps else replies[0][:24]}")
        lab.expect(steps, figures[-1])
    lab.figure = "; ".join(figures)
