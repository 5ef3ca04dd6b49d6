#!/usr/bin/env python3
"""95% of 470 MiB is deleted while small writes trickle in. Five members would now hold the rest with ease.

Within 90 s the size that `ebb status` reports must fall to under a quarter of what it was, and a shrink from 15 to 5,
rightly refused before the deletion, must be admitted.
"""

from harness import *

with Lab() as lab:
    lab.start(mib=0, members=15, volumeSize="160MiB")
    lab.expect(not lab.fill(470, size=16384), "the cluster is filled")
    time.sleep(2)
    reported = lambda: sum(member["bytes"] for member in lab.members().values()) // MIB
    shrink = lambda: lab.ebb("scale", "db", "--members", 5, "--dry-run", check=False)
    full = reported()
    lab.expect(shrink().returncode == 3, f"with {full} MiB stored, the shrink is refused")
    client, doomed = Client(lab.url, 10), [key for number, key in enumerate(lab.filled) if number % 20]
    for at in range(0, len(doomed), 2000):
        replies = client.insist([("DEL", key) for key in doomed[at : at + 2000]], time.monotonic() + 10)
        assert not any(isinstance(reply, Refusal) for reply in replies), "a deletion was refused"
    for key in doomed:
        del lab.filled[key]
    live, began = 3 * sum(lab.filled.values()) // MIB, time.monotonic()
    lab.say(f"deleted; 3 copies of the rest are {live} MiB")
    lab.until(lambda: reported() < full / 4 and shrink().returncode == 0, 90, 1)
    took, now, asked = time.monotonic() - began, reported(), shrink()
    lab.expect(now < full / 4, f"the reported size falls ({full} to {now} MiB)")
    lab.expect(asked.returncode == 0, f"the shrink is admitted {asked.stderr}".strip())
    seen = client.insist([("GET", key) for key in doomed[::20]], time.monotonic() + 5)
    lab.expect(not any(seen), "deleted keys stay deleted")
    lab.figure = (
        f"{now} MiB reported for {live} MiB of live copies after {took:.0f} s, and the shrink exits {asked.returncode}"
    )
