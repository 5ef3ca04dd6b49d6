#!/usr/bin/env python3
"""For `keep`, "only time in which the backup ran counts" (docs/backups.md, The store).

Keys are backed up, and then deleted by mistake. A few seconds later the backup's folder turns read-only, for longer than `keep`.
Once it is mended, the time before the mistake is restored. --control has the operator down for that long instead.
"""

from restores import *

KEEP = 40

own_mounts()
with Lab() as lab:
    lab.mount(folder := lab.root / "backups", "-t", "tmpfs", "tmpfs")
    place = f"file://{folder}/db"
    lab.start(
        "--hosts",
        "a=1,b=1,c=1",
        mib=1,
        members=3,
        coordinators=3,
        backup={"to": place, "every": "20s", "keep": f"{KEEP}s"},
    )
    client, keys = Client(lab.url, 10), [f"invoice:{n}" for n in range(100)]
    assert set(client.insist([("SET", key, 1) for key in keys], time.monotonic() + 20)) == {"OK"}
    before = lab.json("backup", "create", "db")["latest"]
    client.insist([("DEL", key) for key in keys], time.monotonic() + 20)
    lab.ebb("backup", "create", "db")

    began = time.time()
    if "--control" in sys.argv:
        lab.ebb("down")
        time.sleep(KEEP + 2)
        lab.ebb("up")
    else:
        assert lab.until(lambda: not subprocess.run(["mount", "-o", "remount,ro", folder]).returncode, 5)
        time.sleep(KEEP + 2)
        lab.say(lab.complaints())
        subprocess.run(["mount", "-o", "remount,rw", folder], check=True)
    ended = time.time()
    assert lab.until(lambda: unix((lab.status()["backup"] or {}).get("latest") or before) > ended + 3, 25)
    ran = time.time() - unix(before) - (ended - began)
    assert ran < KEEP - 10, "the machine is too slow"

    done = lab.ebb("restore", "copy", "--from", place, "--at", before, check=False)
    done, found = done if done.returncode else lab.ebb("wait", "copy", "--timeout", "30s", check=False), 0
    if not done.returncode:
        found = (
            Client(lab.json("endpoint", "copy")["url"], 10)
            .insist([("GET", key) for key in keys], time.monotonic() + 20)
            .count(b"1")
        )
    lab.expect(found == len(keys), f"that time is restored {done.stderr.strip() if done.returncode else ''}")
    lab.figure = f"after the backup ran for {ran:.0f} s of `keep`'s {KEEP}, restore exits {done.returncode}, with {found} of {len(keys)} keys"
