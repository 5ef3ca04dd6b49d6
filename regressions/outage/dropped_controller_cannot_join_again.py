#!/usr/bin/env python3
# Expected to fail
"""A control machine is down for repair, and is replaced. The authority's key is rotated, as the manual advises once such a machine has left
your hands. When it is back, the admin runs `ebb up --join` there, with a live controller's URL and a new admin's token.

It must join, or be refused with exit code 3. With `--control` the key isn't rotated.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400")
    lab.create(members=3, coordinators=3, shards=4)

    def join(number):
        lab.homes.append(home := lab.root / f"control-{number}")
        flags = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
        return lab.ebb("up", *flags, "--advertise", f"127.0.0.{number}", home=home, check=False)

    assert not (join(2).returncode or join(3).returncode)
    lab.ebb("down", home=lab.root / "control-3")
    assert not join(4).returncode
    if "--control" not in sys.argv:
        lab.ebb("ca", "--rotate")
        assert lab.until(lambda: "old key" not in lab.complaints(), 30)
        time.sleep(3)
    done = join(3)
    lab.figure = f"the join exited {done.returncode}"
    lab.expect(done.returncode in (0, 3), f"it joins or is refused: {done.stderr}")
