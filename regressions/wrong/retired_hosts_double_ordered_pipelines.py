#!/usr/bin/env python3
# Expected to fail: the bug is open. It needs a write under way as the hosts go, so it holds now and then.
"""retired_hosts_double_pipelines.py with each key twice in a pipeline, so that a redirect could reorder them."""

import pathlib
import runpy
import sys

sys.argv.append("--twice")
runpy.run_path(str(pathlib.Path(__file__).with_name("retired_hosts_double_pipelines.py")))
