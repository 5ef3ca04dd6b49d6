#!/usr/bin/env python3
"""A control machine and three storage machines are backed up, and a key is overwritten. Homes are then put back, and their machines reboot.

With the control machine and one other put back, `ebb up --from-copy` must lose nothing. With all put back, the old value must not be
served before `ebb recover`. With `--control` nothing is put back.
"""

from backups import *

control = "--control" in sys.argv
with Lab() as lab:
    call = lambda seconds, *words: Client(lab.json("endpoint", "db")["url"]).insist(
        [words], time.monotonic() + seconds
    )[0]
    copy = lambda source, target: subprocess.run(["cp", "-a", lab.root / source, lab.root / target], check=True)

    def stop():
        for home in lab.homes:
            lab.ebb("down", home=home)
        drop_marks(lab.root)

    def start(*restored):
        for name in () if control else restored:
            shutil.rmtree(lab.root / name)
            copy(f"backup-{name}", name)
        up_from_copy(lab) if restored and not control else lab.ebb("up", "--hosts", "none")
        for zone in "abc":
            lab.agent(zone, zone, zone)

    start()
    assert lab.until(lambda: len(lab.get("hosts")) == 3, 10)
    lab.create(members=3, coordinators=3, shards=4)
    assert call(15, "SET", "balance", "old") == "OK"
    stop()
    for name in "home", *"abc":
        copy(name, f"backup-{name}")
    start()
    assert call(15, "SET", "balance", "new") == "OK"

    # Two of three coordinators that have rebooted can't vouch for a third, so these stay up.
    for name in "home", "a":
        lab.ebb("down", home=lab.root / name)
        drop_marks(lab.root / name)
    start("home", "a")
    lab.converges(30)
    lab.expect(call(15, "GET", "balance") == b"new", "the originals' value stands")

    stop()
    start("home", *"abc")
    seen = call(10, "GET", "balance")
    lab.expect(seen != b"old", f"the overwritten value is not served unasked (got {seen!r})")
    if not control:
        lab.show()
        lab.expect("ebb recover" in lab.complaints(), "`status` names `ebb recover`")
        lab.recover()
        lab.expect(call(15, "GET", "balance") == b"old", "`ebb recover` goes on from the copies")
    lab.converges(30)
    lab.figure = f"with every home put back, GET gave {seen!r}"
