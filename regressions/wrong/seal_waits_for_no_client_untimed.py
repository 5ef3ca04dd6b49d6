#!/usr/bin/env python3
"""No client holds up a seal, which lasts until its reason has ended.

This is `seal_waits_for_no_client` for CI, which judges no time that is close to its limit.
"""

import pathlib
import runpy
import sys

sys.argv.append("--untimed")
runpy.run_path(str(pathlib.Path(__file__).with_name("seal_waits_for_no_client.py")))
