#!/usr/bin/env python3
"""As frozen_gateway_runs_an_overtaken_write, but some earlier writes arrive only after the gateway has woken."""

import runpy
import sys

sys.argv.append("--late")
runpy.run_module("frozen_gateway_runs_an_overtaken_write")
