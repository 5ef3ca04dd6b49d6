#!/usr/bin/env python3
"""A pool's pipeline is never run in part and redirected in part, since its client may send it all again.

Ten connections give redis-py's name. Each keeps sending pipelines that take 1.5 s, one request at a time, through a maintenance.
With --control each is sent at once.
"""

from streams import *


def work(number):
    link = Link(("127.0.0.1", streams.ports[streams.host]), Client(streams.url).password, 20)
    link.call("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
    time.sleep(number * 0.15)
    while True:
        for lot in [75] if "--control" in sys.argv else [1] * 75:
            link.send([("INCR", f"count:{number}")] * lot)
            time.sleep(0.02)
        kinds = {"ran" if isinstance(reply := link.read(), int) else reply.split()[0] for _ in range(75)}
        if kinds != {"ran"}:
            return endings.append(kinds)


with Lab() as lab:
    streams, endings = Streams(lab), []
    for number in range(10):
        threading.Thread(target=work, args=[number], daemon=True).start()
    time.sleep(2)
    lab.ebb("maintenance", streams.host, "--for", "10m")
    lab.expect(lab.until(lambda: len(endings) == 10, 30), "all are sent away")
    split = sum({"ran", "MOVED"} <= kinds for kinds in endings)
    lab.figure = f"{split} of 10 pipelines were redirected in part"
    lab.expect(not split, "none is redirected in part")
