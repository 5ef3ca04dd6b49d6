#!/usr/bin/env python3
"""As late_packet_runs_an_overtaken_write, but the freeze lasts no longer than it takes to be served elsewhere."""

import runpy
import sys

sys.argv += ["--late", "--brief"]
runpy.run_module("frozen_gateway_runs_an_overtaken_write")
