#!/usr/bin/env python3
"""waking_client_splits_a_pipeline.py beside a scan, so that the idle connections stay open."""

import pathlib
import runpy
import sys

sys.argv.append("--scan")
runpy.run_path(str(pathlib.Path(__file__).with_name("waking_client_splits_a_pipeline.py")))
