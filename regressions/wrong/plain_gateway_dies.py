#!/usr/bin/env python3
# Expected to fail
"""As gateway_dies, but its writes have no token."""

import runpy
import sys

sys.argv.append("--plain")
runpy.run_module("gateway_dies")
