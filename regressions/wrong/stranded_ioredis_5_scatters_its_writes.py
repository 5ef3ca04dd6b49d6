#!/usr/bin/env python3
"""In the case of spare_node_strands_a_new_ioredis, the writes that ioredis 5 sends to its spare nodes keep their order, or fail."""

import runpy

from harness import *

os.environ["ONLY_WRITES_OF"] = "ioredis-5"
runpy.run_path(pathlib.Path(__file__).with_name("spare_node_strands_a_new_ioredis.py"))
