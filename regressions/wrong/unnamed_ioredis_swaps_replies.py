#!/usr/bin/env python3
"""The case of equal_calls_swap_replies holds for ioredis with its name turned off."""

import runpy

from harness import *

os.environ["REDIS_OPTIONS"] = json.dumps({"disableClientInfo": True})
runpy.run_path(pathlib.Path(__file__).with_name("equal_calls_swap_replies.py"))
