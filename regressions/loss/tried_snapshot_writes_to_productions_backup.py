#!/usr/bin/env python3
"""Production is stopped. A snapshot of its home's blocks is tried after a reboot, with `ebb up --from-copy`.

"A home that you start with `--from-copy` writes to none of its original's places" (docs/backups.md).
With `--control` the trial is a copy of the files.
"""

from backups import *
from restores import *

own_mounts()


def write(key, value):
    client = Client(lab.json("endpoint", "db")["url"])
    assert client.insist([("SET", key, value)], time.monotonic() + 30) == ["OK"]


def catches_up(seconds):
    now = time.time()
    return lab.until(lambda: unix(lab.status()["backup"]["latest"] or rfc3339(0)) > now, seconds, 0.5)


def power_off():
    lab.ebb("down")
    drop_marks(lab.root)


with Lab() as lab:
    place, disk = f"file://{lab.root}/backups", Image(lab, lab.root / "disk", mib=2048)
    lab.homes[0] = lab.home = disk.path / "home"
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, backup={"to": place})
    write("balance", "real")
    assert catches_up(30)
    power_off()
    disk.snapshot()
    disk.roll_back()
    if "--control" in sys.argv:
        subprocess.run(["cp", "-a", lab.home.rename(disk.path / "original"), lab.home], check=True)

    lab.say(lab.ebb("up", "--from-copy").stderr)
    write("balance", "drill")
    lab.expect(not catches_up(25), "the trial writes nothing to production's place")
    power_off()

    lab.homes.append(elsewhere := lab.root / "elsewhere")
    lab.home = elsewhere
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.say(lab.ebb("restore", "new", "--from", place).stderr)
    lab.ebb("wait", "new", "--timeout", "30s")
    seen = Client(lab.json("endpoint", "new")["url"]).insist([("GET", "balance")], time.monotonic() + 10)
    lab.expect(seen == [b"real"], "a restore gives production's keys")
    lab.figure = f"a restore gives {seen}"
