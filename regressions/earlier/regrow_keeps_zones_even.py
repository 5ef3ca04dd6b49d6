#!/usr/bin/env python3
"""A cluster whose spec names 3 members in each of 5 zones is scaled to 9, 15 and 30, with no --zones.

The zones must be even again at 15 and at 30: the rounding at 9 is not a wish. A layout that was asked to be uneven
must still keep its proportions.
"""

from harness import *

with Lab() as lab:
    lab.start(mib=8, members=15, zones=dict.fromkeys("abcde", 3))

    def layout(members, *flags):
        lab.scale(members, *flags)
        lab.converges(20, members)
        zones = collections.Counter(volume["zone"] for volume in lab.get("volumes").values())
        return ",".join(str(zones[zone]) for zone in "abcde")

    small, back, double = layout(9), layout(15), layout(30)
    lab.expect(back == "3,3,3,3,3", f"back at 15, the zones are even ({back})")
    lab.expect(double == "6,6,6,6,6", f"at 30, the zones are even ({double})")
    layout(12, "--zones", "a=4,b=2,c=2,d=2,e=2")
    uneven = layout(24)
    lab.expect(uneven == "8,4,4,4,4", f"4,2,2,2,2 keeps its proportions when doubled ({uneven})")
    lab.figure = f"3,3,3,3,3 -> {small} -> {back} -> {double}"
