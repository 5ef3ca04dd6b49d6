#!/usr/bin/env python3
"""Three controllers on three machines. Two are off, so the admin runs `ebb up --recover-controllers` on the first. Before another
has joined, that machine is lost for good. The two others come back with their logs whole.

Their logs are the best that exist, so the ledger must be whole, if need be after `--recover-controllers` on one of them. With
`--control` the first machine is lost without having been recovered.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=1, members=10)
    url = "https://" + (lab.home / "orchestrator" / "address").read_text().strip()
    first, other = lab.root / "first", lab.root / "other"
    for home in first, other:
        lab.homes.append(home)
        lab.ebb("up", "--join", url, "--token-file", lab.home / "token", home=home)
    lab.scale(7)
    lab.converges(20, 7)
    before = len(lab.json("ledger", "db"))
    time.sleep(1)
    lab.ebb("down", home=other)
    lab.ebb("chaos", "kill", "orchestrator")
    time.sleep(3)
    if not control:
        lab.ebb("up", "--recover-controllers", home=first)
        time.sleep(4)
    lab.ebb("down", home=first)
    shutil.rmtree(first)

    starting = threading.Thread(target=lambda: lab.ebb("up", home=other, check=False))
    starting.start()
    done = lab.ebb("up", check=False)
    starting.join()
    lab.say(f"`ebb up`: exit {done.returncode} {done.stderr.strip()}")
    if done.returncode:
        done = lab.ebb("up", "--recover-controllers")
        lab.say(done.stdout + done.stderr)
    lab.converges(30, 7)
    after = len(lab.json("ledger", "db"))
    lab.expect(after == before, f"the ledger keeps its {before} records ({after} are left)")
    lab.figure = f"{after} of {before} ledger records are left"
