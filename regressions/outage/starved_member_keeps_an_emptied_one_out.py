#!/usr/bin/env python3
"""An emptied member is tried "with a few shards. If it keeps up, Ebb fills it again" (docs/health.md).

Ten hosts take a steady load. One member is capped, so that others lead its shards. Another has a slow disk until it has
been emptied, and is then sound again. With --control nothing is capped. It needs the first version's `cpu` cgroup.
"""

import itertools

from harness import *
from processors import Processors, seconds_used


def send_load():
    client = Client(lab.url)
    while not time.sleep(0.01):
        client.batch([("SET", f"load:{random.randrange(10_000)}", "v") for _ in range(50)])


def leads(member):
    return sum(shard["primary"] == member for shard in lab.json("shards", "db"))


with Lab() as lab:
    signal.alarm(280)
    processors = Processors(lab)
    lab.ebb("up", "--hosts", "a=2")
    for number, (zone, place) in enumerate(itertools.product("bcde", (1, 2))):
        lab.agent(f"machine{number}", f"{zone}-{place}", zone, f"127.0.2.{number + 1}")
    assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == 10, 30)
    lab.create(members=10, coordinators=3, shards=32)
    lab.load(1)
    threading.Thread(target=send_load, daemon=True).start()
    hosts = {it["host"]: name for name, it in lab.members().items()}
    slow, starved, pids = hosts["a-2"], hosts["e-2"], processors.of_host("e-2", "member")
    before = seconds_used(pids)
    time.sleep(5)
    if "--control" not in sys.argv:
        processors.cap("member", pids, 0.4 * (seconds_used(pids) - before) / 5)
        lab.say(f"{starved} leads {'nothing' if lab.until(lambda: not leads(starved), 15) else 'as before'}")
        processors.cap("member", [], None)
    lab.ebb("chaos", "slow", slow, "--disk", "200ms")
    assert lab.until(lambda: not lab.shards_of(slow) and not lab.short_without({slow}), 120, 1), "it is never emptied"
    lab.show()
    lab.ebb("chaos", "heal")
    lab.say(f"{slow} is empty and sound, and {starved} leads {leads(starved)} shards")
    since = time.monotonic()
    lab.expect(lab.until(lambda: lab.shards_of(slow), 90, 1), f"{slow} is tried within 90 s")
    lab.figure = f"{slow} had {len(lab.shards_of(slow))} shards after {time.monotonic() - since:.0f} s"
    lab.show()
