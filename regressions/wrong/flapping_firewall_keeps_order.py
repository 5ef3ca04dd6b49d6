#!/usr/bin/env python3
"""A firewall rejects what one host sends to one member, on and off, while a client of that host's gateway pipelines
increments. As the gateway changes between the direct way and a relay, each must count once, and in order.

With --control no packet is rejected.
"""

from links import *


def flap():
    for _ in range(6):
        far.spoil_link("reject with tcp reset")
        time.sleep(3)
        run("nft flush ruleset")
        time.sleep(1)


with Lab() as lab:
    far = FarHost(lab)
    keys = far.keys * 5
    last, unsure, wrong, rounds = dict(far.done), collections.Counter(), [], 0
    (flapping := threading.Thread(target=flap, daemon=True)).start()
    while flapping.is_alive():
        far.link.send([("INCR", key) for key in keys])
        for key in keys:
            reply = far.link.read()
            if isinstance(reply, int):
                if not 0 < reply - last[key] <= 1 + unsure[key]:
                    wrong.append((key, last[key], reply))
                last[key], unsure[key] = reply, 0
            else:
                unsure[key] += reply.startswith("UNCERTAIN")
        rounds += 1
    lab.expect(not wrong, f"each increment counted once, and in order {wrong[:3] or ''}".strip())
    lab.expect(lab.until(far.increments_all, 15), "every key can be written afterwards")
    lab.figure = f"{len(wrong)} of {rounds * len(keys)} increments were out of turn"
