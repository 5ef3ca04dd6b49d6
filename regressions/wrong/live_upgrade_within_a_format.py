#!/usr/bin/env python3
"""0.6.0 is upgraded under load, rolled back, upgraded and finalized, and every count stays exact.

Both releases write format 3, so no finalize keeps a new message or field from the old one. Otherwise this is
`live_upgrade_and_rollback`. With --control the old program is this build with a byte added.
"""

import os
import pathlib
import runpy
import sys

os.environ["EBB_PREVIOUS"] = os.environ["EBB_0_6_0"]
sys.argv.append("--brief")
runpy.run_path(str(pathlib.Path(__file__).parents[1] / "generators/live_upgrade_from_the_last_release.py"))
