#!/usr/bin/env python3
"""A pipeline of equal writes keeps its order, or fails, when the threads of redis-py wake together after a rebalance.

With --control they are never idle.
"""

# Expected to fail: on a starved machine, writes fail, and about one move in a hundred reorders a pipeline.
import runpy

from harness import *

os.environ |= {
    "CLIENTS": "redis-py,redis-py/nameless,redis-py/resp2",
    "COPIES": "8",
    "WAYS": "lone" + ",pipeline" * 6,
    "ROUNDS": "5",
}
os.environ |= {"CAUSES": "rebalance", "STATES": "busy" if "--control" in sys.argv else "idle"}
runpy.run_path(pathlib.Path(__file__).parents[1] / "generators/hand_overs.py")
