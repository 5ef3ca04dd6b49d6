#!/usr/bin/env python3
"""`ebb recover` must keep the keys of sound tables though no manifest names them (docs/internals/storage.md).

Keys are written and flushed. The cluster is stopped, and every member loses its log, with the mirrors and the manifest files.
With --control they lose nothing.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    folders = [pathlib.Path(volume["path"]) / "data" for volume in lab.get("volumes").values()]
    lab.fill(2)
    while not all(any(folder.glob("*.table")) for folder in folders):
        Client(lab.url).insist([("SET", f"{{pad}}{n}", bytes(65536)) for n in range(64)], time.monotonic() + 20)
    # Only a table that is finished has its footer.
    assert lab.until(lambda: any(b"ebbtbl" in it.read_bytes()[-64:] for it in folders[0].glob("*.table")), 30)
    lab.ebb("down")
    for folder in folders * ("--control" not in sys.argv):
        for path in [*folder.glob("*.log"), *folder.glob("*.mirror"), *folder.glob("*.manifest")]:
            path.unlink()
    lab.ebb("up")
    if lab.ebb("wait", "db", "--timeout", "10s", check=False).returncode:
        lab.say(lab.recover().stdout)
        lab.converges(40)
    seen = Client(lab.url, 10).insist([("GET", key) for key in lab.filled], time.monotonic() + 10)
    sound = sum(got == value_of(key, size) for (key, size), got in zip(lab.filled.items(), seen))
    lab.figure = f"{sound} of {len(lab.filled)} flushed keys read back"
    lab.expect(sound == len(lab.filled), "every flushed key reads back")
