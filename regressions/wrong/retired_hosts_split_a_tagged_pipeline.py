#!/usr/bin/env python3
# Expected to fail: the bug is open. It shows in about one retirement in nine.
"""retired_hosts_split_a_pipeline.py with a hash tag, so that the node which redirects the GETs has seen no pipeline."""

import pathlib
import runpy
import sys

sys.argv.append("--tag")
runpy.run_path(str(pathlib.Path(__file__).with_name("retired_hosts_split_a_pipeline.py")))
