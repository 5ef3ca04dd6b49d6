#!/usr/bin/env python3
"""As blocking_pipeline_on_a_slow_link, but its writes have no token."""

import runpy
import sys

sys.argv.append("--plain")
runpy.run_module("blocking_pipeline_on_a_slow_link")
