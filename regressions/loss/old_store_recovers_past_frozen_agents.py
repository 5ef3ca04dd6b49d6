#!/usr/bin/env python3
"""As `old_store_recovers_from_ghosts.py`, but only the agents of the new hosts are frozen, so the real database goes on serving.
`ebb recover` must not start an empty one in its place.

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
    agents = [lab.get("hosts")[host]["pid"] for host in new]
    for pid in agents:
        os.kill(pid, signal.SIGSTOP)
    lab.ebb("chaos", "kill", "orchestrator")
    if "--control" not in sys.argv:
        store.write_bytes(backup)
    lab.ebb("up", check=False)
    time.sleep(15)
    lab.show()
    done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
    lab.say(f"recover exits {done.returncode}: {done.stdout}{done.stderr}")
    if "--control" not in sys.argv:
        lab.expect(done.returncode == 3, "`ebb recover` is refused without `--give-up`")
    for pid in agents:
        os.kill(pid, signal.SIGCONT)
    time.sleep(5)
    lab.converges(40)
    lab.figure = f"recover exited {done.returncode}"
