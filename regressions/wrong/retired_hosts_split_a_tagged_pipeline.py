#!/usr/bin/env python3
"""retired_hosts_split_a_pipeline.py with a hash tag, so that a node which redirected the GETs would have seen no pipeline."""

import pathlib
import runpy
import sys

sys.argv.append("--tag")
runpy.run_path(str(pathlib.Path(__file__).with_name("retired_hosts_split_a_pipeline.py")))
