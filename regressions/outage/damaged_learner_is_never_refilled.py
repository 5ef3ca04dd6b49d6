#!/usr/bin/env python3
"""A member that finds a bad block while it is sidelined must get a new copy, though its shard goes on taking writes.

One member's disk is slow, so it is sidelined and only follows the logs. A bit flips in each of its tables, and it finds one. Then
its disk is quick again. Under a light load, every shard must get back to 3 full copies. The low `drainRate` only keeps the
member's shards from being rebuilt elsewhere before the scrub has come round, and is lifted.

--control flips no bit.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=5, drainRate="1MiB")
    lab.load(100)
    name = "db-3"
    tables = lambda: list(pathlib.Path(lab.get("volumes")[name]["path"]).glob("data/*.table"))
    log = next(lab.home.glob(f"hosts/*/pods/{name}/log"))
    assert lab.until(tables, 30)
    lab.ebb("chaos", "slow", name, "--disk", "200ms")
    assert lab.until(lambda: "sidelined" in lab.complaints(), 30)
    time.sleep(2)
    if "--control" not in sys.argv:
        for path in tables():
            spoil_table(path, 5000)
        assert lab.until(lambda: "found damage" in log.read_text(), 30), "the scrub finds it"
    lab.ebb("chaos", "heal")
    lab.until(lambda: "sidelined" not in lab.complaints(), 20)
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=5, shards=5))
    held = lab.converges(50)
    lab.figure = f"shards short of 3 full copies: {lab.short_without([])}"
    if not held:
        for writer in lab.writers:
            writer.stop.set()
        began = time.monotonic()
        lab.ebb("wait", "db", "--timeout", "15s", check=False)
        lab.figure += f", and {time.monotonic() - began:.0f} s after the writes stop: {lab.short_without([])}"
