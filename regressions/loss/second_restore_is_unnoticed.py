#!/usr/bin/env python3
"""A home is backed up, a key is overwritten, and the home is lost. The backup is first tried in a scratch folder, with `--from-copy`,
and stopped. It is then put back at the home's own path. The machine never reboots.

An old copy of a disk is noticed unless its host has rebooted, so it must not call itself safe and serve the old value.
With `--control` it is not tried in the scratch folder. With `--moved` the home itself moves there in place of that trial.
The backup is put back twice: as files, which must be refused, and as a snapshot of the disk's blocks.
"""

from backups import *

own_mounts()
with Lab() as lab:
    disk = Image(lab, lab.root)
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3, shards=4)
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    put = lambda value: Client(lab.url).insist([("SET", "balance", value)], time.monotonic() + 15)[0]
    copy = lambda source, target: subprocess.run(["cp", "-a", source, target], check=True)
    backup, scratch = lab.root / "backup", lab.root / "scratch"
    lab.homes.append(scratch)
    assert put("old") == "OK"
    lab.ebb("down")
    copy(lab.home, backup)
    disk.snapshot()
    lab.ebb("up")
    lab.converges(20)
    assert put("new") == "OK"
    time.sleep(2)
    lab.ebb("down")
    if "--control" not in sys.argv:
        copy(lab.home if "--moved" in sys.argv else backup, scratch)
    shutil.rmtree(lab.home)
    if scratch.exists():
        lab.ebb("up", "--from-copy", home=scratch)
        time.sleep(5)
        lab.say("in the scratch folder: " + lab.ebb("status", "db", home=scratch).stdout.splitlines()[0])
        lab.ebb("down", home=scratch)
    copy(backup, lab.home)
    expect_refusal(lab)
    disk.roll_back()
    lab.ebb("up")
    time.sleep(5)
    lab.show()
    seen = Client(lab.url).insist([("GET", "balance")], time.monotonic() + 5)[0]
    status = lab.status()
    lab.expect(seen != b"old", f"the overwritten value is not served before `ebb recover` (got {seen!r})")
    lab.expect(status["safety"] != "safe", "`status` doesn't call the data safe")
    lab.figure = f"GET gave {seen!r}, and status says {status['state']}, {status['safety']}"
    lab.recover()
    lab.converges(30)
