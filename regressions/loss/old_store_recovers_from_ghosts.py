#!/usr/bin/env python3
"""The store is backed up. The members then move to other hosts (`ebb retire`), which the backup knows. In an outage the store is put
back, and only the emptied hosts come up. A person runs `ebb recover`, as `status` advises, and gives up nobody. The other hosts return.

The command must be refused while hosts that may hold newer members have yet to rejoin, so no write may be lost.
With `--control` the store is not put back.
"""

from harness import *

with Lab() as lab:
    store, old, new = lab.home / "orchestrator" / "store.redb", ["a-1", "b-1", "c-1"], ["a-2", "b-2", "c-2"]
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3, shards=4)
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.ebb("chaos", "kill", "orchestrator")
    backup = store.read_bytes()
    lab.ebb("up")
    assert lab.until(lambda: lab.ebb("retire", *old, check=False).returncode == 0, 10)
    lab.converges(30, 3)
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    lab.ebb("chaos", "down", *new)
    lab.ebb("chaos", "kill", "orchestrator")
    if "--control" not in sys.argv:
        store.write_bytes(backup)
    lab.ebb("up")
    time.sleep(15)
    lab.show()
    done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
    lab.say(f"recover exits {done.returncode}: {done.stdout}{done.stderr}")
    lab.expect(done.returncode == 3, "`ebb recover` is refused without `--give-up`")
    lab.ebb("chaos", "heal")
    time.sleep(5)
    lab.converges(40)
    lab.figure = f"recover exited {done.returncode}"
