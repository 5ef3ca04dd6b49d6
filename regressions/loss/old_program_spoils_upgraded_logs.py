#!/usr/bin/env python3
"""An upgrade is begun and called off. The new program runs for a moment on the hosts that have no coordinator, and then the
earlier release (EBB_OLD) is started again. It opens every volume without a word, converges, and takes writes. Later the home is upgraded.

Either the old program must refuse those volumes, as the changelog says it does, or its writes must be kept. With `--control` the first
attempt is left out. With `--whole` the first attempt covers every host, so the old program serves nothing; the new one must then come up.

The old program refuses the upgraded store first, so all but the volumes is put back from before the upgrade. `--new-store` leaves it as it is.
"""

import harness
from harness import *

control, whole, new, old = "--control" in sys.argv, "--whole" in sys.argv, harness.EBB, os.environ["EBB_OLD"]
harness.EBB = old
with Lab() as lab:

    def copy_all_but_volumes(source, target):
        if "--new-store" not in sys.argv:
            flags = ["-a", "--checksum", "--delete", "--exclude=/hosts/*/volumes/*/"]
            subprocess.run(["rsync", *flags, f"{source}/", target], check=True)

    def switch(program, meanwhile=lambda: None):
        lab.ebb("down")
        meanwhile()
        harness.EBB = program
        lab.ebb("up", *["--convert"] * (program == new), check=False)

    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=1, members=10, coordinators=3)
    later = [] if whole else [lab.members()[name]["host"] for name in lab.status()["coordinators"]]
    if not control:
        if later:
            lab.ebb("chaos", "down", *later)
        switch(new, lambda: copy_all_but_volumes(lab.home, lab.root / "backup"))
        time.sleep(4)
        switch(old, lambda: copy_all_but_volumes(lab.root / "backup", lab.home))
        lab.ebb("chaos", "heal", check="--new-store" not in sys.argv)
    serves = lab.ebb("wait", "db", "--timeout", "10s", check=False).returncode == 0
    lab.say(f"the old program {'converges' if serves else 'does not converge'}")
    refusals = sum("cannot open the volume's data" in log.read_text() for log in lab.home.glob("hosts/*/pods/db-*/log"))
    lab.expect(serves or refusals or "--new-store" in sys.argv, f"it reaches the volumes, and refuses {refusals}")
    if serves:
        lab.fill(2, "after", size=1024)
    switch(new)
    lab.ebb("chaos", "heal")
    is_up = lab.converges(15)
    if not is_up:
        lab.say(lab.recover().stdout.splitlines()[-1])
        lab.converges(20)
    lab.figure = "the upgrade came up" if is_up else "the upgrade needed `ebb recover`"
