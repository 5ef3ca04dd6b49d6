#!/usr/bin/env python3
"""Production has three control machines, and is stopped. Snapshots of their blocks are tried, each with `ebb up --from-copy`.

"A home that you start with `--from-copy` writes to none of its original's places" (docs/backups.md).
With `--control` there is one control machine.
"""

from backups import *
from restores import *

own_mounts()


def write(key, value):
    client = Client(lab.json("endpoint", "db")["url"])
    assert client.insist([("SET", key, value)], time.monotonic() + 30) == ["OK"]


def catches_up(seconds):
    now = time.time()
    return lab.until(lambda: unix((lab.status()["backup"] or {}).get("latest") or rfc3339(0)) > now, seconds, 0.5)


def power_off():
    for home in lab.homes:
        lab.ebb("down", home=home)
    drop_marks(lab.root)


def try_copy(home):
    done = lab.ebb("up", "--from-copy", home=home, check=False)
    lab.say(f"{home.name}: exit {done.returncode}: {done.stderr}")


with Lab() as lab:
    place, disk = f"file://{lab.root}/backups", Image(lab, lab.root / "disk", mib=2048)
    lab.homes[0] = lab.home = disk.path / "home"
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400")
    for number in () if "--control" in sys.argv else (2, 3):
        lab.homes.append(home := disk.path / f"control-{number}")
        join = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
        lab.ebb("up", *join, "--listen", f"127.0.0.{number}:7400", home=home)
    lab.create(members=3, coordinators=3, backup={"to": place})
    write("balance", "real")
    assert catches_up(30)
    power_off()
    disk.snapshot()
    disk.roll_back()

    starts = [threading.Thread(target=try_copy, args=(home,)) for home in lab.homes]
    [start.start() for start in starts]
    [start.join() for start in starts]
    write("balance", "drill")
    lab.expect(not catches_up(25), "the trial writes nothing to production's place")
    lab.show()
    power_off()

    lab.homes.append(elsewhere := lab.root / "elsewhere")
    lab.home = elsewhere
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.say(lab.ebb("restore", "new", "--from", place).stderr)
    lab.ebb("wait", "new", "--timeout", "30s")
    seen = Client(lab.json("endpoint", "new")["url"]).insist([("GET", "balance")], time.monotonic() + 10)
    lab.expect(seen == [b"real"], "a restore gives production's keys")
    lab.figure = f"a restore gives {seen}"
