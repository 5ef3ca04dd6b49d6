#!/usr/bin/env python3
"""As asyncio_loop_stands_still, but for 6 s, so that no notice can keep the client from sending its writes again."""

import runpy
import sys

sys.argv.append("--long")
runpy.run_module("asyncio_loop_stands_still")
