#!/usr/bin/env python3
"""As dbsize_counts_old_receipts, but in a shard that is too large to be read whole."""

import runpy
import sys

sys.argv.append("--large")
runpy.run_module("dbsize_counts_old_receipts")
