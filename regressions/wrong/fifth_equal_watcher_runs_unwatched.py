#!/usr/bin/env python3
"""`EXEC` never runs without its `WATCH`.

Six clients in turn watch a balance, which another then raises. Each has its connection closed in good order, as by a proxy, and
sends the same transaction on a new one. With EXITS set, each then closes that too. With --control their transactions differ.
"""

from harness import *
from watchers import Watchers, end

with Lab() as lab:
    watchers, links, unwatched = Watchers(lab), [], []
    for number in range(1, 7):
        link = watchers.connect("balance")
        raised = watchers.client.call("INCRBY", "balance", 50)
        end(link)
        time.sleep(2)
        links.append(link := watchers.connect())
        link.send([("MULTI",), ("SET", "balance", number if "--control" in sys.argv else 0), ("EXEC",)])
        [link.read() for _ in range(3)]
        unwatched += [number] * (int(watchers.client.call("GET", "balance")) != raised)
        if "EXITS" in os.environ:
            end(link)
    lab.figure = f"these ran unwatched: {unwatched}"
    lab.expect(not unwatched, "the other client's writes stand")
