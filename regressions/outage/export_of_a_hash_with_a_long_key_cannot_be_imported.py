#!/usr/bin/env python3
"""Whatever `ebb export` writes, `ebb import` loads.

docs/backups.md: "Keys and the fields of hashes keep their expiry", and only streams and keys that are too large are left out.

The hash takes half of its 1 MiB, and its key a fourteenth of its 16 KiB. Each field has a deadline.

--control gives the hash a short key.
"""
# Expected to fail: the bug is open.

from harness import *

KEY = "k" * (20 if "--control" in sys.argv else 1200)
FIELDS = [f"{number:x}" for number in range(30_000)]

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    for name in "db", "copy":
        lab.create(name, members=3, coordinators=3, shards=4)
    source, copy = (Client(lab.json("endpoint", name)["url"], 20) for name in ("db", "copy"))
    write = ("HSETEX", KEY, "EX", 86400, "FIELDS", len(FIELDS), *(word for field in FIELDS for word in (field, 1)))
    assert source.insist([write], time.monotonic() + 30) == [1]
    with (file := lab.root / "export").open("wb") as out:
        subprocess.run([EBB, "--home", lab.home, "export", "db"], stdout=out, check=True)
    done = lab.ebb("import", "copy", "-f", file, check=False)
    lab.say(done.stdout + done.stderr.replace(KEY, "KEY"))
    (length,) = copy.insist([("HLEN", KEY)], time.monotonic() + 30)
    lab.expect(done.returncode == 0 and length == len(FIELDS), "the import loads the hash")
    lab.figure = f"exit {done.returncode}, with {length} of {len(FIELDS)} fields"
