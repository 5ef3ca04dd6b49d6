#!/usr/bin/env python3
"""A stream of redis-rs keeps its order, or fails, when it wakes after a seal. With --control it is never idle."""

import runpy

import harness
from harness import *

os.environ |= {"CLIENTS": "redis-rs,node-redis/resp2", "COPIES": "3", "SEED": "9", "ROUNDS": "4"}
os.environ |= {"CAUSES": "maintenance", "STATES": "busy" if "--control" in sys.argv else "idle"}
runpy.run_path(pathlib.Path(harness.__file__).parents[1] / "generators/hand_overs.py")
