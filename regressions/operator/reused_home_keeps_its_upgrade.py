#!/usr/bin/env python3
"""An installation finalizes an upgrade. Its store, keys and hosts are then removed, and a new one is started in the same home.

The new one must run the program that started it, and take an upgrade and a rollback. With `--control` `releases` is removed too.
"""

from harness import *
from rebuilds import rebuild

with Lab() as lab:
    program, versions = rebuild(lab), lambda: {host["version"] for host in lab.get("hosts").values()}

    def upgrade(*flags):
        lab.ebb("upgrade", *flags)
        lab.ebb("wait", "--all", "--timeout", "60s")

    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    own = versions()
    lab.ebb("down"), lab.ebb("up")
    upgrade("--to", program), upgrade("--finalize")
    lab.ebb("down")
    for file in "token", "recovery", "orchestrator/store.redb":
        (lab.home / file).unlink()
    for folder in ["hosts", *["releases"] * ("--control" in sys.argv)]:
        shutil.rmtree(lab.home / folder)

    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.figure = f"it was started with {own}, and runs {versions()}"
    assert versions() == own, lab.figure
    upgrade("--to", program)
    lab.expect(not versions() & own, "it takes an upgrade")
    upgrade("--rollback")
    lab.expect(versions() == own, "it goes back")
