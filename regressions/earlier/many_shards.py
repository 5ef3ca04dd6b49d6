#!/usr/bin/env python3
# Expected to fail: the bug is open. It shows in most runs on a busy machine.
"""15 members with 200 MB of data shrink to 6 under 5,000 requests a second: with 256 shards, then in a new home with 4,096.

There is no fault. The second must converge within 3 times the time that the first took, plus 5 s.
With --control both have 256 shards.
"""

from crowds import *


def shrink(lab, shards, patience):
    lab.start(mib=4, shards=shards)
    lab.ebb("bench", "db", "--data", "200MB", "--value-size", "2KiB", "--rate", 10, "--duration", "1s")
    load = bench(lab, "--rate", 5000, "--duration", "60s")
    time.sleep(2)
    began = time.monotonic()
    lab.scale(6)
    done = lab.ebb("wait", "db", "--timeout", f"{patience:.0f}s", check=False).returncode == 0
    took = time.monotonic() - began
    lab.expect(load.poll() is None, "the load went on throughout")
    end(load)
    if not done:
        lab.show()
    lab.say(f"{shards} shards: {'converged' if done else 'not converged'} after {took:.1f} s")
    return done and len(lab.get("volumes")) == 6, took


with Lab() as lab:
    done, few = shrink(lab, 256, 15)
    lab.expect(done, "256 shards converge within 15 s")
    lab.read_back()
    lab.ebb("down")
    lab.home, lab.writers, lab.filled = lab.root / "second", [], {}
    lab.homes.append(lab.home)

    shards, limit = 256 if CONTROL else 4096, 3 * few + 5
    done, many = shrink(lab, shards, max(limit + 1, 35))
    lab.expect(done and many <= limit, f"{shards} shards converge within {limit:.1f} s")
    lab.figure = (
        f"{shards} shards {'took' if done else 'had not converged after'} {many:.1f} s, "
        f"against {few:.1f} s for 256 and a limit of {limit:.1f} s"
    )
