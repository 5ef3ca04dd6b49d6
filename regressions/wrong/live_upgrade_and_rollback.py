#!/usr/bin/env python3
"""The last release is upgraded under load, rolled back, upgraded and finalized, and every count stays exact.

This is the short form of `live_upgrade_from_the_last_release`, for CI. With --control the old program is this build with a byte added.
"""

import pathlib
import runpy
import sys

sys.argv.append("--brief")
runpy.run_path(str(pathlib.Path(__file__).parents[1] / "generators/live_upgrade_from_the_last_release.py"))
