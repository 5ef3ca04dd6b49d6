#!/usr/bin/env python3
"""Scripts run as in Valkey, within 100 ms (docs/scripts.md, Limits). One that fits well on 0.6.0 must still fit.

A script changes one cell of a row of 1,000, and joins the row again, 2,000 times. Use a release build. --control makes 200 rows.
"""

from heavy import *

ROWS = 200 if CONTROL else 2000
SOURCE = """
local row, bytes = {}, 0
for n = 1, 1000 do row[n] = 'a' end
for n = 1, ARGV[1] do row[n % 1000 + 1] = 'b' bytes = bytes + #table.concat(row) end
return bytes
"""

with Lab() as lab:
    small_cluster(lab, shards=1)
    link = proxy(lab)
    passed = sum(link.call("EVAL_RO", SOURCE, 1, "key", ROWS) == 1000 * ROWS for _ in range(10))
    lab.figure = f"{passed} of 10 calls were answered"
    lab.expect(passed >= 8, "the script runs")
