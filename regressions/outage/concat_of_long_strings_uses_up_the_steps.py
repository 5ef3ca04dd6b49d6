#!/usr/bin/env python3
"""A script that fits well on 0.6.0 must still fit (docs/scripts.md, Limits).

A script joins two strings of 5 KB, 10,000 times. 0.6.0 fits over 100,000 such joins. --control joins them with `..`.
"""

from heavy import *

JOIN = "row[1] .. row[2]" if CONTROL else "table.concat(row)"
SOURCE = f"local row, bytes = {{('x'):rep(5000), ('y'):rep(5000)}}, 0 for n = 1, 10000 do bytes = bytes + #({JOIN}) end return bytes"

with Lab() as lab:
    small_cluster(lab, shards=1)
    replies = [proxy(lab).call("EVAL_RO", SOURCE, 1, "key") for _ in range(10)]
    lab.figure = str(dict(collections.Counter(map(kind_of, replies))))
    lab.expect(replies.count(10**8) >= 8, "the script runs")
