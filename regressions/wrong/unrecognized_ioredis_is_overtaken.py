#!/usr/bin/env python3
"""The case of equal_calls_swap_replies holds for ioredis 5 without the ready check by which a gateway knows it."""

import runpy

from harness import *

os.environ |= {"IOREDIS": "ioredis-5", "REDIS_OPTIONS": json.dumps({"enableReadyCheck": False})}
runpy.run_path(pathlib.Path(__file__).with_name("equal_calls_swap_replies.py"))
