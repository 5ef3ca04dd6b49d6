#!/usr/bin/env python3
"""A write that is stuck at a shard holds up no seal, gets UNCERTAIN, and can't run afterwards.

This is `seal_waits_for_no_shard` for CI, which judges no time that is close to its limit.
"""

import pathlib
import runpy
import sys

sys.argv.append("--untimed")
runpy.run_path(str(pathlib.Path(__file__).with_name("seal_waits_for_no_shard.py")))
