#!/usr/bin/env python3
"""The clients of neighbour_passes_for_a_pilot keep their order for ioredis 5 without its ready check. Calls may be refused."""

import runpy

from harness import *

os.environ |= {"IOREDIS": "ioredis-5", "REDIS_OPTIONS": json.dumps({"enableReadyCheck": False})}
os.environ["MAY_REFUSE"] = "1"
runpy.run_path(pathlib.Path(__file__).with_name("neighbour_passes_for_a_pilot.py"))
