#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""The case of rebalance_splits_a_pipeline holds if the client moves because its gateway has died."""

import runpy

from harness import *

os.environ["DIES"] = "1"
runpy.run_path(pathlib.Path(__file__).with_name("rebalance_splits_a_pipeline.py"))
