#!/usr/bin/env python3
"""The disk on which `ebb recover` gave up a bad block is lost before its first copy. The shard must go on without a second run.

This is `loss/salvage_leaves_one_copy.py --three`. --control loses that disk before the command instead.
"""

import pathlib
import runpy
import sys

sys.argv.append("--three")
runpy.run_path(pathlib.Path(__file__).parent.parent / "loss" / "salvage_leaves_one_copy.py")
