#!/usr/bin/env python3
"""Production is stopped. Snapshots of its storage machines are tried beside a control machine that is rebuilt from `recovery`, in the
manual's order: `ebb up --from-copy`, and then the agents.

"A home that you start with `--from-copy` writes to none of its original's places" (docs/backups.md).
With `--control` the control machine is a snapshot too.
"""

from backups import *
from restores import *

own_mounts()
UP = ["up", "--hosts", "none", "--listen", "127.0.0.1:7400"]


def start(*flags):
    lab.say(lab.ebb(*UP, *flags).stderr)
    agents = [lab.agent(f"disk/{zone}", zone, zone) for zone in "abc"]
    assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == 3, 20)
    time.sleep(3)
    return agents


def write(key, value):
    client = Client(lab.json("endpoint", "db")["url"])
    assert client.insist([("SET", key, value)], time.monotonic() + 30) == ["OK"]


def catches_up(seconds):
    now = time.time()
    return lab.until(lambda: unix((lab.status()["backup"] or {}).get("latest") or rfc3339(0)) > now, seconds, 0.5)


def power_off(agents):
    for agent in agents:
        agent.terminate()
        agent.wait()
    for home in lab.homes:
        lab.ebb("down", home=home)
    drop_marks(lab.root)


with Lab() as lab:
    place, disk = f"file://{lab.root}/backups", Image(lab, lab.root / "disk", mib=2048)
    lab.homes[0] = lab.home = disk.path / "home"
    agents = start()
    lab.create(members=3, coordinators=3, backup={"to": place})
    write("balance", "real")
    assert catches_up(30)
    power_off(agents)
    disk.snapshot()
    disk.roll_back()
    if "--control" not in sys.argv:
        recovery = (lab.home / "recovery").rename(disk.path / "recovery")
        shutil.rmtree(lab.home)
        lab.home.mkdir(mode=0o700)
        recovery.rename(lab.home / "recovery")

    agents = start("--from-copy")
    write("balance", "drill")
    lab.expect(not catches_up(25), "the trial writes nothing to production's place")
    lab.show()
    power_off(agents)

    lab.homes.append(elsewhere := lab.root / "elsewhere")
    lab.home = elsewhere
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.say(lab.ebb("restore", "new", "--from", place).stderr)
    lab.ebb("wait", "new", "--timeout", "30s")
    seen = Client(lab.json("endpoint", "new")["url"]).insist([("GET", "balance")], time.monotonic() + 10)
    lab.expect(seen == [b"real"], "a restore gives production's keys")
    lab.figure = f"a restore gives {seen}"
