#!/usr/bin/env python3
"""The case of partition_lets_a_refused_exec_land_later holds if only the gateway's own ports are blocked.

The other gateways then get no answer from it, but it still hears the coordinators.
"""

# Expected to fail: a gateway keeps the watches that the others count as lost.
import runpy

from harness import *

os.environ["ONLY_THE_GATEWAY"] = "1"
runpy.run_path(pathlib.Path(__file__).with_name("partition_lets_a_refused_exec_land_later.py"))
