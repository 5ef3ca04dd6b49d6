#!/usr/bin/env python3
"""A scan of asyncio redis-py has each key once, or fails, when it wakes after a rebalance. With --control it is never idle."""

import runpy

from harness import *

os.environ |= {"CLIENTS": "asyncio,asyncio/nameless", "COPIES": "8", "SEED": "11", "ROUNDS": "3"}
os.environ |= {"CAUSES": "rebalance", "STATES": "busy" if "--control" in sys.argv else "idle"}
runpy.run_path(pathlib.Path(__file__).parents[1] / "generators/hand_overs.py")
