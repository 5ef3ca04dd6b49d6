#!/usr/bin/env python3
"""A running cluster that takes no writes is backed up. Later a key is overwritten, and the machine goes down at once. The backup is
put back with `rsync`, which leaves alone every file that hasn't changed, such as a stamp that lags.

The old value must not be served unasked. With `--control` the machine runs on for 3 s.
"""

from backups import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=4)
    run = lambda script: subprocess.run(["sh", "-ec", script], cwd=lab.root).returncode == 0
    call = lambda *words: Client(lab.json("endpoint", "db")["url"]).insist([words], time.monotonic() + 10)[0]
    for _ in range(5):
        assert call("SET", "balance", "old") == "OK"
        time.sleep(4)
        assert lab.until(lambda: run("rm -rf backup; cp -a home backup"), 5)
        time.sleep(3)
        assert call("SET", "balance", "new") == "OK"
        time.sleep(3 * ("--control" in sys.argv))
        lab.ebb("down")
        drop_marks(lab.root)
        assert run("rsync -ac --delete backup/ home")
        if not expect_refusal(lab):
            lab.ebb("up")
            lab.say(f"it serves {call('GET', 'balance')!r}")
            break
        lab.ebb("up", "--from-copy")
        lab.expect(call("GET", "balance") == b"old", "`--from-copy` serves the backup's data")
    lab.figure = "a backup passed for the original" if lab.failures else "every backup was noticed"
