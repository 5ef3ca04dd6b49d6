#!/usr/bin/env python3
"""Two installations, `staging` and `prod`, each with three controllers and a token of its own. Staging once needed
`ebb up --recover-controllers`. An admin's laptop is connected to staging, and then to prod with `ebb connect`.

Prod has had no fault. `ebb status` from the laptop must work, and must leave prod's controllers and ledger as they were.
With `--control` the laptop is never connected to staging. With `--lone` prod has one controller.
"""

from harness import *

control, lone = "--control" in sys.argv, "--lone" in sys.argv
with Lab() as lab:
    staging, laptop = lab.root / "staging", lab.root / "laptop"
    lab.homes.append(staging)

    def connect(home):
        url = "https://" + (home / "orchestrator" / "address").read_text().strip()
        lab.ebb("connect", url, "--token-file", home / "token", home=laptop)
        return lab.ebb("status", home=laptop, check=False)

    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", "--controllers", 1 if lone else 3, mib=1, members=10)
    lab.scale(7)
    lab.converges(20, 7)
    before = len(lab.json("ledger", "db"))

    # Staging's power fails, and one log of three is lost.
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--controllers", 3, home=staging)
    lab.ebb("down", home=staging)
    controllers = [staging / "orchestrator", *sorted(staging.glob("controllers/*/orchestrator"))]
    for marks in [link.resolve() for folder in controllers for link in folder.iterdir() if link.is_symlink()]:
        shutil.rmtree(marks)
    shutil.rmtree(controllers[2] / "raft")
    lab.ebb("up", "--recover-controllers", home=staging)
    if not control:
        assert connect(staging).returncode == 0

    done = connect(lab.home)
    lab.expect(done.returncode == 0, f"`ebb status` on the laptop works {done.stderr.strip()}")
    time.sleep(5)
    done = lab.ebb("status", check=False)
    lab.expect(done.returncode == 0, f"`ebb status` on prod's own machine works {done.stderr.strip()}")
    aside = list(lab.home.rglob("log.before-*"))
    lab.expect(not aside, f"prod's controllers keep their logs ({len(aside)} are set aside)")
    if done.returncode:
        done = lab.ebb("up", "--recover-controllers", check=False)
        lab.say(f"`ebb up --recover-controllers`: exit {done.returncode} {done.stderr.strip()}")
        lab.converges(30, 7)
    after = len(lab.json("ledger", "db"))
    lab.expect(after == before, f"prod's ledger keeps its {before} records ({after} are left)")
    lab.figure = f"{len(aside)} controllers of prod gave up their logs, and {after} of {before} ledger records are left"
