#!/usr/bin/env python3
# Expected to fail
"""An installation tries the next release (EBB_NEXT), and then a rebuild of it, as for a quick fix. Nothing is finalized.

It must still be able to go back to the first program, by `--rollback` or `--to`. Refusing the rebuild is fine.
`--control` leaves the rebuild out.
"""

from harness import *

NEXT = os.path.abspath(os.environ["EBB_NEXT"])
with Lab() as lab:

    def upgrade(*flags):
        done = lab.ebb("upgrade", *flags, check=False)
        lab.say(
            f"ebb upgrade {flags[0]}: exit {done.returncode}: {done.stdout.partition(chr(10))[0]} {done.stderr.strip()}"
        )
        lab.ebb("wait", "--all", "--timeout", "50s")

    versions = lambda: {it["version"] for kind in ("pods", "hosts") for it in lab.get(kind).values()}
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    first, fix = versions(), pathlib.Path(shutil.copy(NEXT, lab.root / "fix"))
    with fix.open("a") as file:
        file.write("\nbuilt again")
    upgrade("--to", NEXT, "--soak", "1s")
    assert versions() != first
    if "--control" not in sys.argv:
        upgrade("--to", fix, "--soak", "1s")
    for flags in ["--rollback"], ["--rollback"], ["--to", EBB]:
        if versions() != first:
            upgrade(*flags)
    lab.expect(versions() == first, f"with nothing finalized, it gets back to {first}")
    lab.figure = f"it runs {versions()}"
