#!/usr/bin/env python3
"""As asyncio_refusals_outlast_the_margin, but its writes have no token."""

import runpy
import sys

sys.argv.append("--plain")
runpy.run_module("asyncio_refusals_outlast_the_margin")
