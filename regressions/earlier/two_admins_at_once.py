#!/usr/bin/env python3
"""Two admins send, at the same instant, changes that are each safe alone. The pair must be safe too."""

from concurrent.futures import ThreadPoolExecutor

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", members=10)

    def race(*commands):
        with ThreadPoolExecutor() as pool:
            return sorted(pool.map(lambda one: lab.ebb(*one[0], stdin=one[1], check=False).returncode, commands))

    races = 0
    for zone in "abcde":
        codes = race((["retire", f"{zone}-1"], None), (["retire", f"{zone}-2"], None))
        lab.expect(codes == [0, 3], f"retiring both hosts of zone {zone}: one is refused {codes}")
        lab.ebb("retire", f"{zone}-1", f"{zone}-2", "--undo")
        # A scale may have replaced either size, and `--force` leaves the generation as the only guard.
        apply = ["apply", "-f", "-", "--force", "--if-generation", lab.get("clusters")["db"]["generation"]]
        codes = race((apply, lab.spec(members=6)), (apply, lab.spec(members=13)))
        lab.expect(codes[0] == 0 != codes[1], f"two guarded applies: one wins {codes}")
        race(
            (["scale", "db", "--members", 7], None), (["cancel", "db"], None), (["scale", "db", "--members", 12], None)
        )
        wanted = lab.get("clusters")["db"]["spec"]["members"]
        lab.converges(25, wanted)
        lab.scale(10)
        lab.converges(25, 10)
        races += 3

    # Each reads the layout, and takes one member from a different zone.
    codes = race(
        (["scale", "db", "--members", 9, "--zones", "a=1,b=2,c=2,d=2,e=2"], None),
        (["scale", "db", "--members", 9, "--zones", "a=2,b=1,c=2,d=2,e=2"], None),
    )
    lab.converges(25, 9)
    lab.figure = f"{races + 1} races, {len(lab.failures)} with a wrong outcome"
