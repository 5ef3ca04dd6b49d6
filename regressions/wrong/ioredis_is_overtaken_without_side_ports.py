#!/usr/bin/env python3
"""The case of equal_calls_swap_replies holds in a range of ports that is too small for side ports."""

import runpy

from harness import *

os.environ["PORTS"] = "12000-12300"
runpy.run_path(pathlib.Path(__file__).with_name("equal_calls_swap_replies.py"))
