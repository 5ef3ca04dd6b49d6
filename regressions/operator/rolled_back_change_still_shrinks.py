#!/usr/bin/env python3
"""One spec asks for 7 members instead of 10, and for a cacheSize that no member can start with.

`wait` then says that the generation was rolled back, and the state is `rolledBack`: "The newest change failed and was
undone" (docs/cli.md). That must be true, so either the 10 members are still asked for, or `wait` says that the shrink
stands. With `--control` the spec changes only the config.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=16, members=10, drainRate="500KiB")
    spec = lab.spec(members=10 if control else 7, drainRate="500KiB", config={"cacheSize": "900TiB"})
    lab.ebb("apply", "-f", "-", stdin=spec)
    lab.until(lambda: lab.status()["state"] == "rolledBack", 20)
    lab.say(f"at the rollback, the ledger has { ({name: it[-1] for name, it in lab.stages().items()}) }")
    waited = lab.ebb("wait", "db", "--timeout", "60s", check=False)
    said = waited.stderr.strip().splitlines()[-1]
    lab.say(f"wait exits {waited.returncode}: {said}")
    members = lab.get("clusters")["db"]["spec"]["members"]
    gone = [name for name, it in lab.stages().items() if "destroyed" in it]
    is_undone = members == 10
    lab.expect(
        is_undone or "generation 2 of db was rolled back" not in said,
        f"what is called rolled back is undone ({members} members, destroyed afterwards: {gone})",
    )
    lab.figure = f"{len(gone)} volumes destroyed by a generation that was rolled back"
