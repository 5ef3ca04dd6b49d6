#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""The case of spare_node_strands_a_restarted_ioredis holds if a busy redis-rs at their address stays at another gateway."""

import runpy

from harness import *

os.environ |= {"GATEWAYS": "1", "STRAY": "1"}
runpy.run_path(pathlib.Path(__file__).with_name("spare_node_strands_idle_ioredis.py"))
