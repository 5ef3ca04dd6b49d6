#!/usr/bin/env python3
"""A home is backed up. Its members then move to new hosts (`ebb retire`), a key is overwritten, and the home is put back from
the backup. The machine never reboots.

The changelog says that such a home waits for `ebb recover`. It must not call itself safe and serve the old value.
With `--control` no host is retired.
The backup is put back twice: as files, which must be refused, and as a snapshot of the disk's blocks.
"""

from backups import *

own_mounts()
with Lab() as lab:
    disk = Image(lab, lab.root)
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5)
    for writer in lab.writers:
        writer.stop.set()
        writer.join()
    put = lambda value: Client(lab.url).insist([("SET", "balance", value)], time.monotonic() + 15)[0]
    assert put("old") == "OK"
    lab.ebb("down")
    subprocess.run(["cp", "-a", lab.home, lab.root / "backup"], check=True)
    disk.snapshot()
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    if "--control" not in sys.argv:
        lab.ebb("retire", "a-1", "b-1", "c-1", "d-1", "e-1")
    lab.converges(40, 5)
    assert put("new") == "OK"
    time.sleep(2)
    lab.ebb("down")
    shutil.rmtree(lab.home)
    subprocess.run(["cp", "-a", lab.root / "backup", lab.home], check=True)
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
