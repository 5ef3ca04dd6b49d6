#!/usr/bin/env python3
"""Sizes are given with no unit, and are absurd as bytes: volumeSize 500, cacheSize 512 and drainRate 50.

Each is tried in a new cluster's spec, in a live cluster's, and as a flag of `ebb scale` where there is one.

Each must be refused (exit 2 or 3) and change nothing. The message must name the key or flag, and speak of units or
bytes. The same numbers with units must be accepted.
"""

import re

from harness import *

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    tried, missed = [], []
    generations = lambda: {name: cluster["generation"] for name, cluster in lab.get("clusters").items()}
    spec = lambda name, key, size: lab.spec(
        name, members=5, **({"config": {key: size}} if key == "cacheSize" else {key: size})
    )

    def refuses(what, names, *words, stdin=None):
        before, done = generations(), lab.ebb(*words, stdin=stdin, check=False)
        explained = any(name in done.stderr for name in names) and re.search(
            r"unit|byte|\d ?([KMGT]i?)?B\b", done.stderr, re.IGNORECASE
        )
        tried.append(what)
        if not lab.expect(
            done.returncode in (2, 3) and explained and generations() == before,
            f"{what} is refused with its cause (exit {done.returncode}) {done.stderr}".strip(),
        ):
            missed.append(what)

    for key, flag, number, unit in [
        ("volumeSize", "--volume-size", 500, "GiB"),
        ("cacheSize", None, 512, "MiB"),
        ("drainRate", "--drain-rate", 50, "MiB"),
    ]:
        refuses(f"{key}: {number} for a new cluster", [key], "apply", "-f", "-", stdin=spec(key.lower(), key, number))
        refuses(
            f"{key}: {number} for a live cluster", [key], "apply", "-f", "-", "--dry-run", stdin=spec("db", key, number)
        )
        if flag:
            refuses(f"{flag} {number}", [key, flag], "scale", "db", "--members", 5, flag, number, "--dry-run")
        sound = lab.ebb("apply", "-f", "-", "--dry-run", stdin=spec("db", key, f"{number}{unit}"), check=False)
        lab.expect(sound.returncode == 0, f"{key}: {number}{unit} is accepted {sound.stderr}".strip())
    lab.figure = f"{len(missed)} of {len(tried)} absurd sizes with no unit were not refused with their cause"
