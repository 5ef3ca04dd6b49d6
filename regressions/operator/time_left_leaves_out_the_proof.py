#!/usr/bin/env python3
# Expected to fail: on such disks the estimates are two to five times too long.
"""Five members shrink to three on disks so slow that reading back takes longer than copying.
The dry run, and `status` a quarter and half of the way, must foresee the end within 20%.

With --control the disks are quick, and only the bytes to read back are checked.
"""

from capped import *

control = "--control" in sys.argv
own_mounts()
with Lab() as lab:
    signal.alarm(240)
    disks = CappedDisks(lab, "abcde", 1500)
    lab.create(members=5, coordinators=3)
    if not control:
        disks.cap_reads("bps", 15_000_000)
    lab.load(600)
    # Each member scrubs once in this time.
    time.sleep(25)
    preview = lab.json("scale", "db", "--members", 3, "--dry-run")["clusters"][0]
    lab.expect(0.8 < preview["bytesToReadBack"] / (3 * 600 * MIB) < 1.2, "the dry run counts the reading")
    began, ends = time.monotonic(), []
    lab.scale(3)
    while not (status := lab.status())["converged"]:
        now = time.monotonic() - began
        ends.append((now, status["drain"]["etaSeconds"] or 0))
        time.sleep(0.2)
    took = time.monotonic() - began
    looks = [(0, preview["etaSeconds"]), *(next(it for it in ends if it[0] > share * took) for share in (0.25, 0.5))]
    ratios = [left / (took - at) for at, left in looks]
    lab.figure = f"it took {took:.0f} s, and the estimates were {', '.join(f'{it:.2f}' for it in ratios)} of the truth"
    lab.expect(control or all(0.8 < it < 1.2 for it in ratios), "the time left is right within 20%")
