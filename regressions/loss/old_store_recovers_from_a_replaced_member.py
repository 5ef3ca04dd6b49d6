#!/usr/bin/env python3
"""The store is backed up. One host then dies, new hosts join, and every member moves to them. In an outage the store is put back,
and only the old hosts come up, the dead one too. A person runs `ebb recover`, as `status` advises, and gives up nobody.

The command must be refused while members with newer copies are only away, so no write may be lost once their hosts return.
With `--control` the old host doesn't die.
"""

from harness import *

with Lab() as lab:
    store, old, new = lab.home / "orchestrator" / "store.redb", ["a-1", "b-1", "c-1"], ["a-2", "b-2", "c-2"]
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3, shards=4, replaceAfter="5s")
    lab.ebb("chaos", "kill", "orchestrator")
    backup = store.read_bytes()
    lab.ebb("up")
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", "a-1")
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    assert lab.until(lambda: lab.ebb("retire", *old, check=False).returncode == 0, 15)
    assert lab.until(lambda: sorted(it["host"] for it in lab.get("volumes").values()) == new, 50, 0.5)
    lab.fill(1, "later")
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    lab.ebb("chaos", "down", *new)
    lab.ebb("chaos", "kill", "orchestrator")
    store.write_bytes(backup)
    lab.ebb("up")
    lab.ebb("chaos", "revive", "a-1", check=False)
    time.sleep(15)
    lab.show()
    done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
    lab.say(f"recover exits {done.returncode}: {done.stdout}{done.stderr}")
    lab.expect(done.returncode == 3, "`ebb recover` is refused without `--give-up`")
    lab.ebb("chaos", "heal")
    time.sleep(5)
    lab.converges(40)
    lab.figure = f"recover exited {done.returncode}"
