#!/usr/bin/env python3
"""When `ebb rebalance` moves a busy default redis-rs, "each write counts once and in order" (docs/clients.md).

Ten clients each send two INCRs every 4 ms, and await none. A default redis-py works at the same address. All are moved by a maintenance,
and then by a rebalance, up to four times. --control leaves redis-py out. An error is fine.
"""

from harness import *
from stock_clients import PROGRAMS


def start(kind, name, ways):
    words = [*PROGRAMS[kind], url, name, ways, str(len(lab.children) * 100 + 1), "0"]
    lab.children.append(subprocess.Popen(words, stdout=(lab.root / f"{name}.out").open("w")))


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    lab.create(members=4, coordinators=3)
    url = lab.json("endpoint", "db")["url"]
    for number in range(10):
        start("redis-rs", f"rs{number}", "stream,stream")
    if "--control" not in sys.argv:
        start("redis-py", "py", "burst,pipeline")
    time.sleep(4)
    host = max(lab.get("hosts").values(), key=lambda it: it["clients"] or 0)["name"]
    for turn in range(4):
        lab.ebb("maintenance", host, "--for", "10m")
        lab.ebb("wait", "--hosts", host, "--timeout", "40s")
        time.sleep(2)
        lab.ebb("maintenance", host, "--for", "0s")
        lab.ebb("wait", "db", "--timeout", "40s")
        time.sleep(5 + turn)
        lab.ebb("rebalance", "db")
        time.sleep(9)
        wrong = [path.stem for path in lab.root.glob("*.out") if '"wrong"' in path.read_text()]
        if wrong:
            break
    lab.figure = f"in {turn + 1} rounds, {len(wrong)} of 10 clients had writes out of order"
    lab.expect(not wrong, "each write keeps its order")
