#!/usr/bin/env python3
"""Keys that have expired are gone from a restore, and others keep their deadlines, though one machine's clock is ahead.

docs/backups.md: "Keys keep their deadlines, so those that have expired since are gone", and "`restore` sees through a clock that was
wrong for a while and then put right". The time of day on the operator's host is a day ahead for 8 s. --control has no wrong clock.
"""

import harness
from restores import *

AHEAD = 0 if "--control" in sys.argv else int(os.environ.get("AHEAD", 86400))
HOSTS = ["a-1", "b-1", "c-1"]
LOCKS, SESSIONS = ([f"{kind}:{number}" for number in range(500)] for kind in ["lock", "session"])

with Lab() as lab:
    (clocks := lab.root / "clocks").mkdir()

    def set_clock(host, ahead):
        file = os.open(clocks / host, os.O_WRONLY | os.O_CREAT)
        os.write(file, ahead.to_bytes(8, sys.byteorder, signed=True))
        os.close(file)

    def run(name, commands):
        replies = Client(lab.json("endpoint", name)["url"], 10).insist(commands, time.monotonic() + 20)
        assert not any(isinstance(reply, Refusal) for reply in replies), replies[:3]
        return replies

    for host in HOSTS:
        set_clock(host, 0)
    source = pathlib.Path(harness.__file__).parent / "time_of_day.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-DEVERY_ROLE", "-o", lab.root / "clock.so", source], check=True)
    lab.env |= {"LD_PRELOAD": str(lab.root / "clock.so"), "CLOCKS": str(clocks)}
    lab.ebb("up", "--hosts", "none")
    for number, host in enumerate(HOSTS, 2):
        lab.agent(host, host, host[0], f"127.0.0.{number}")
    assert lab.until(lambda: len(lab.get("hosts")) == len(HOSTS), 20)
    place = f"file://{lab.root}/backups"
    lab.create(members=3, coordinators=3, backup={"to": place})
    assert lab.until(lambda: lab.status()["backup"]["latest"], 30)
    load = Historian(lab.json("endpoint", "db")["url"], "load")

    run("db", [("SET", key, "v", "EX", 600) for key in SESSIONS])
    time.sleep(3)
    run("db", [("SET", key, "held", "EX", 20) for key in LOCKS])
    time.sleep(3)
    set_clock(host := lab.get("pods")["ebb-operator"]["host"], AHEAD)
    time.sleep(6)
    wanted = rfc3339(time.time())
    time.sleep(2)
    set_clock(host, 0)
    assert lab.until(lambda: not any(run("db", [("GET", key) for key in LOCKS])), 30, 1)
    load.stop.set()

    done = lab.ebb("restore", "new", "--from", place, "--at", wanted)
    lab.say(f"asked for {wanted}: {done.stderr}")
    lab.ebb("wait", "new", "--timeout", "40s")
    back = [life for life in run("new", [("TTL", key) for key in LOCKS]) if life != -2]
    ends = [run(name, [("EXPIRETIME", key) for key in SESSIONS]) for name in ["db", "new"]]
    moved = [new - old for old, new in zip(*ends) if abs(new - old) > 3]
    lab.expect(not back, "keys that have expired are gone from the restore")
    lab.expect(not moved, "the others keep their deadlines")
    lab.figure = (
        f"{len(back)} of {len(LOCKS)} expired keys are back, for {max(back, default=0)} s; "
        f"{len(moved)} of {len(SESSIONS)} deadlines moved, by {max(moved, default=0)} s"
    )
