#!/usr/bin/env python3
"""A stopped home with three controllers is copied with hard links. The copy is started with `--from-copy`, and overwrites a key.

The original's files must not change, and it must then run with no help, and with its own data. With `--control` the copy isn't started.
"""

from backups import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--controllers", "3")
    lab.create(members=3, coordinators=3, shards=4)
    call = lambda *words: Client(lab.json("endpoint", "db")["url"]).insist([words], time.monotonic() + 15)[0]
    assert call("SET", "whose", "original") == "OK"
    lab.ebb("down")
    original, lab.home = lab.home, lab.root / "trial"
    lab.homes.append(lab.home)
    files = lambda: (it for it in original.rglob("*") if it.is_file() and not it.is_symlink())
    contents = lambda: {it: hashlib.sha1(it.read_bytes()).digest() for it in files()}
    before = contents()
    subprocess.run(["cp", "-al", original, lab.home], check=True)
    if "--control" not in sys.argv:
        up_from_copy(lab)
        lab.expect(call("GET", "whose") == b"original", "the copy has the data")
        assert call("SET", "whose", "trial") == "OK"
        lab.converges(20)
        lab.ebb("down")
    changed = {str(path) for path, _ in before.items() ^ contents().items()}
    lab.expect(not changed, f"the original's files are as they were {changed or ''}")
    lab.home = original
    lab.ebb("up")
    lab.converges(20)
    lab.expect(call("GET", "whose") == b"original", "the original has its own data")
    lab.figure = f"{len(changed)} of the original's {len(before)} files changed"
