#!/usr/bin/env python3
"""The case of spare_node_strands_idle_ioredis holds for clients that are given the gateways, and are idle in two moves in a row.

A busy redis-rs at their address uses a third gateway meanwhile.
"""

import runpy

from harness import *

os.environ |= {"GATEWAYS": "1", "STRAY": "redis-rs"}
runpy.run_path(pathlib.Path(__file__).with_name("spare_node_strands_idle_ioredis.py"))
