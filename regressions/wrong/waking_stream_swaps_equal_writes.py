#!/usr/bin/env python3
"""Equal writes that aren't awaited keep their order, or fail, if they begin after their client was idle through a maintenance.

Ten clients each of redis-rs, and of node-redis with RESP2, send streams and bursts of INCR. With --control they are never idle.
"""

import runpy

from harness import *

os.environ |= {"CLIENTS": "redis-rs,node-redis/resp2", "COPIES": "10", "WAYS": "stream,stream,stream,burst"}
os.environ |= {"CAUSES": "maintenance", "STATES": "busy" if "--control" in sys.argv else "idle", "ROUNDS": "3"}
runpy.run_path(pathlib.Path(__file__).parents[1] / "generators/hand_overs.py")
