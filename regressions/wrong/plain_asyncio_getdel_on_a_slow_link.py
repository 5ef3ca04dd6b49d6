#!/usr/bin/env python3
"""As asyncio_getdel_on_a_slow_link, but its writes have no token."""

import runpy
import sys

sys.argv.append("--plain")
runpy.run_module("asyncio_getdel_on_a_slow_link")
