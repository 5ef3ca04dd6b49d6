"""Runs another script in an upgrade from the last release that is complete but not finalized. --control finalizes it first."""

import runpy

import harness
from harness import *


def run(script: str) -> None:
    plain, finalizes = Lab.ebb, "--control" in sys.argv

    def ebb(lab, *words, **more):
        if words[0] == "down" and "UpgradeRolledBack" in plain(lab, "events", check=False).stdout:
            lab.expect(False, "the upgrade stands")
        if words[0] != "up" or hasattr(lab, "is_upgraded"):
            return plain(lab, *words, **more)
        lab.is_upgraded, harness.EBB = True, os.environ["EBB_PREVIOUS"]
        done = plain(lab, *words, **more)
        plain(lab, "upgrade", "--to", EBB, "--soak", "1s")
        plain(lab, "wait", "--all")
        harness.EBB = EBB
        if finalizes:
            plain(lab, "upgrade", "--finalize")
        return done

    Lab.ebb, sys.argv = ebb, sys.argv[:1]
    runpy.run_path(str(pathlib.Path(__file__).parents[1] / script))
