#!/usr/bin/env python3
"""The clients of neighbour_passes_for_a_pilot keep their order in a range of ports that is too small for side ports. Calls may be refused."""

import runpy

from harness import *

os.environ |= {"PORTS": "12000-12300"}
os.environ["MAY_REFUSE"] = "1"
runpy.run_path(pathlib.Path(__file__).with_name("neighbour_passes_for_a_pilot.py"))
