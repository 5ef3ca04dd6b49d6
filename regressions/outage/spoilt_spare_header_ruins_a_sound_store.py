#!/usr/bin/env python3
"""The spare copies of the store's first block are there to mend a spoilt store (6ff19a8b). They must never spoil a sound one.

The orchestrator's folder has a spoilt `store.redb` and no `store.headers`, as a home of 0.6.0 has. `ebb up` fails. A person
puts back a sound copy of the store, and runs `ebb up` again. That must start, with the ledger.

--control puts the copy back without trying the spoilt store first.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=1,c=1", members=4, coordinators=3, shards=8, mib=2)
    [leaver] = lab.scale(3)
    lab.converges(40, 3)
    lab.ebb("chaos", "kill", "orchestrator")
    time.sleep(1)
    store = lab.home / "orchestrator" / "store.redb"
    sound = store.read_bytes()
    store.with_suffix(".headers").unlink(missing_ok=True)
    store.write_bytes(bytes(4096) + sound[4096:])
    if "--control" not in sys.argv:
        failed = lab.ebb("up", check=False)
        lab.say(f"ebb up on the spoilt store: exit {failed.returncode} {failed.stderr}")
        assert failed.returncode
    store.write_bytes(sound)
    again = lab.ebb("up", check=False)
    lab.say(f"ebb up on the sound store: exit {again.returncode} {again.stderr}")
    lab.figure = f"`ebb up` exits {again.returncode}, and the sound store now begins {store.read_bytes()[:8]}"
    if lab.expect(again.returncode == 0, "the orchestrator starts on the sound store"):
        lab.expect("destroyed" in lab.stages()[leaver], "it has the ledger")
