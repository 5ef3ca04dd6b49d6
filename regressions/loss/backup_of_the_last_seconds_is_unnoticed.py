#!/usr/bin/env python3
"""A cluster takes a write, is backed up, takes another write, and its machine goes down, all before its stamps' next change. The
backup is put back with `rsync`.

The old value must not be served unasked. With `--control` the machine runs on for 3 s.
"""

from backups import *

with Lab() as lab:
    run = lambda script: subprocess.run(["sh", "-ec", script], cwd=lab.root).returncode == 0
    call = lambda *words: Client(url).insist([words], time.monotonic() + 5)[0]
    for _ in range(8):
        lab.ebb("up", "--hosts", "a=1,b=1,c=1")
        lab.create(members=3, coordinators=3, shards=4)
        url = lab.json("endpoint", "db")["url"]
        time.sleep(random.uniform(2, 3))
        # A stamp changes with the first write, and then rests.
        for value in "first", "old":
            time.sleep(0.3)
            assert call("SET", "balance", value) == "OK"
        assert lab.until(lambda: run("rm -rf backup; cp -a home backup"), 5)
        assert call("SET", "balance", "new") == "OK"
        time.sleep(3 * ("--control" in sys.argv))
        lab.ebb("down")
        drop_marks(lab.root)
        assert run("rsync -ac --delete backup/ home")
        is_served = lab.ebb("up", check=False).returncode != 3 and call("GET", "balance") == b"old"
        if not lab.expect(not is_served, "the overwritten value is not served unasked"):
            break
        lab.ebb("down")
        shutil.rmtree(lab.home)
    lab.figure = "a backup passed for the original" if lab.failures else "every backup was noticed"
