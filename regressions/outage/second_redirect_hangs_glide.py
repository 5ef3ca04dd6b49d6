#!/usr/bin/env python3
# Expected to fail in some runs: the library deadlocks if a redirect arrives amid its own scan.
"""valkey-glide goes on after a maintenance through which it was idle. With --control it is never idle."""

import runpy

from harness import *

os.environ |= {"CLIENTS": "valkey-glide", "COPIES": "10", "SEED": "3", "ROUNDS": "4"}
os.environ |= {"CAUSES": "retirement,maintenance", "STATES": "busy" if "--control" in sys.argv else "idle"}
runpy.run_path(pathlib.Path(__file__).parents[1] / "generators/hand_overs.py")
