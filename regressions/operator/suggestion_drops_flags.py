#!/usr/bin/env python3
"""The "nearest request that would work" must keep what the refused request asked for and could have had.

A shrink with `--drain-rate` is refused for its size, and a smaller `--volume-size` for lack of room. After running the suggested
commands, the cap and the volume size must be the ones that were asked for.

--control adds the flags to the suggestions by hand.
"""

from harness import *

with Lab() as lab:
    lab.start(members=10, mib=24)
    for key, value, request in (
        ("drainRate", "20MiB", ["--members", 4, "--drain-rate", "20MiB"]),
        ("volumeSize", "12MiB", ["--volume-size", "12MiB"]),
    ):
        done = lab.ebb("scale", "db", *request, check=False)
        assert done.returncode == 3, done
        suggestion = done.stderr.split("`")[1]
        lab.say(f"ebb scale db {' '.join(map(str, request))} is refused, and suggests: {suggestion}")
        lab.ebb(*suggestion.split()[1:], *request[-2:] * ("--control" in sys.argv))
        lab.converges(60)
        spec = lab.get("clusters")["db"]["spec"]
        lab.expect(spec[key] == value, f"{key} is {value} (it is {spec[key]}, with {spec['members']} members)")
    lab.figure = f"drainRate {spec['drainRate']}, volumeSize {spec['volumeSize']}"
