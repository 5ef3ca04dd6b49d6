#!/usr/bin/env python3
"""The case of gateway_dies holds for writes without ONCE: each takes effect once, or its caller gets an error."""

# Expected to fail: no survivor knows which writes a dead gateway had, so their resends run as new ones.
import runpy

from harness import *

sys.argv.append("--plain")
runpy.run_path(pathlib.Path(__file__).with_name("gateway_dies.py"))
