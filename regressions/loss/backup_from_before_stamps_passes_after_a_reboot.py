#!/usr/bin/env python3
"""A home of the build in EBB_OLD is backed up and upgraded, and a key is overwritten. The machine reboots, and the backup, which has no
stamps, takes the home's place.

It must be refused, or at least not serve the old value. With `--control` the backup is written over the home, whose stamps stay.
"""

import harness
from backups import *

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
    drop_marks(lab.root)
    if "--control" not in sys.argv:
        shutil.rmtree(lab.home)
    subprocess.run(["cp", "-aT", lab.root / "backup", lab.home], check=True)
    done = lab.ebb("up", check=False)
    seen = done.stderr if done.returncode else call("GET", "balance")
    lab.expect(seen != b"old", "the overwritten value is not served")
    lab.figure = f"the answer was {seen!r}"
