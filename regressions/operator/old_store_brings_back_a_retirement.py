#!/usr/bin/env python3
"""A host is retired and emptied, and the store is backed up. The store is lost and rebuilt. A person then lifts the retirement, and
the host gets a member again. Last, the backup is put back.

The latest request wins, so the host, which has a volume, must not be retiring. With `--control` the store is not lost in between.
"""

from harness import *

with Lab() as lab:
    store = lab.home / "orchestrator" / "store.redb"
    asks = lambda *words: lab.until(lambda: lab.ebb(*words, check=False).returncode == 0, 15, 0.3)
    on_it = lambda: [name for name, it in lab.get("volumes").items() if it["host"] == "a-1"]
    lab.start("--hosts", "a=2,b=2,c=2", mib=1, members=6, coordinators=3, shards=8)
    lab.ebb("retire", "a-1")
    lab.converges(30, 6)
    lab.ebb("chaos", "kill", "orchestrator")
    backup = store.read_bytes()
    if "--control" not in sys.argv:
        store.unlink()
    lab.ebb("up")
    time.sleep(4)
    assert asks("retire", "--undo", "a-1") and asks("scale", "db", "--members", 9)
    lab.converges(30, 9)
    before = on_it()
    assert before
    lab.ebb("chaos", "kill", "orchestrator")
    store.write_bytes(backup)
    lab.ebb("up")
    time.sleep(6)
    lab.converges(30, 9)
    lab.expect(not lab.get("hosts")["a-1"]["retiring"], "a-1 is not retiring")
    lab.expect(on_it() == before, "a-1 keeps its members")
    lab.figure = f"a-1 had {before}, and has {on_it()}"
