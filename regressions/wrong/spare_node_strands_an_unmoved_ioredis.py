#!/usr/bin/env python3
"""The case of spare_node_strands_a_new_ioredis holds for clients that were never moved.

The first seal closes only those, so only they start afresh beside the ioredis at another gateway.
"""

# Expected to fail: on a starved machine, a seal strands one or two of the twelve.
import runpy

from harness import *

os.environ |= {"GATEWAYS": "1", "STRAY": "ioredis", "UNMOVED": "1"}
runpy.run_path(pathlib.Path(__file__).with_name("spare_node_strands_idle_ioredis.py"))
