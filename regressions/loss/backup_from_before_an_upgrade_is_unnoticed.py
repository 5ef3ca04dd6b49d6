#!/usr/bin/env python3
"""A home of the build in EBB_OLD is backed up and upgraded, and a key is overwritten. The backup, which has no stamps, is put back.
The machine never reboots.

It must not serve the old value before `ebb recover`. With `--control` the backup isn't put back.
"""

import harness
from harness import *

with Lab() as lab:
    call = lambda *words: Client(lab.json("endpoint", "db")["url"]).insist([words], time.monotonic() + 10)[0]
    harness.EBB = os.environ["EBB_OLD"]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=4)
    assert call("SET", "balance", "old") == "OK"
    lab.ebb("down")
    subprocess.run(["cp", "-a", lab.home, lab.root / "backup"], check=True)
    harness.EBB = EBB
    lab.ebb("up", "--convert")
    lab.converges(20)
    assert call("SET", "balance", "new") == "OK"
    lab.ebb("down")
    if "--control" not in sys.argv:
        shutil.rmtree(lab.home)
        (lab.root / "backup").rename(lab.home)
    lab.ebb("up", "--convert")
    seen = call("GET", "balance")
    lab.expect(seen != b"old", "the overwritten value is not served")
    lab.figure = f"GET gave {seen!r}"
    lab.recover()
    lab.converges(30)
