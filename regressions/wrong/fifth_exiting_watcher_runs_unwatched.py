#!/usr/bin/env python3
"""The case of fifth_equal_watcher_runs_unwatched holds if each watcher exits at its error."""

import runpy

from harness import *

os.environ["EXITS"] = "1"
runpy.run_path(pathlib.Path(__file__).with_name("fifth_equal_watcher_runs_unwatched.py"))
