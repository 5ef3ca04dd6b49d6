#!/usr/bin/env python3
"""A member that stays slow has its replicas rebuilt elsewhere (docs/health.md, Slow members). Its grace stops only while
copies may be the cause, and "a member that is slow even under [the lowest cap] is still emptied"
(journal/bugs/slow-disk-is-emptied-for-its-copies.md).

Each host is a machine. In a shrink at 128 KiB/s, which fills no disk, a staying member's syncs begin to take 300 ms. Its
shards have two full replicas until it is emptied, which must begin within 40 s. --control has no shrink.
"""

from networks import *

HOSTS = [f"{zone}-{number}" for zone in "abcde" for number in (1, 2)]

with Lab() as lab:
    signal.alarm(280)
    net = Network(lab, HOSTS, shards=64, drainRate="128KiB")
    lab.load(50)
    leavers = [] if "--control" in sys.argv else lab.scale(6)
    time.sleep(3)
    slow = [name for name in lab.members() if name not in leavers][-2]
    home = lab.root / lab.get("pods")[slow]["host"]
    lab.ebb("chaos", "slow", slow, "--disk", "300ms", home=home)
    began, short = time.monotonic(), []

    def is_emptied():
        short.append(len(lab.short_without({slow})))
        return "others take its replicas" in lab.complaints()

    held = lab.until(is_emptied, 170, 2)
    waited = time.monotonic() - began
    lab.show()
    lab.expect(held and waited < 40, "the slow member's replicas are rebuilt elsewhere")
    lab.figure = f"{'emptied' if held else 'still not emptied'} after {waited:.0f} s; shards that need it for a third copy: {short[0]} to {short[-1]}"
    lab.ebb("chaos", "heal", home=home)
