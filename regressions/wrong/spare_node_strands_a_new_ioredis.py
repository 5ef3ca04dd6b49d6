#!/usr/bin/env python3
"""The case of spare_node_strands_a_restarted_ioredis holds if the client at another gateway is an ioredis too."""

import runpy

from harness import *

os.environ |= {"GATEWAYS": "1", "STRAY": "ioredis"}
runpy.run_path(pathlib.Path(__file__).with_name("spare_node_strands_idle_ioredis.py"))
