#!/usr/bin/env python3
"""The cases of redirected_write_is_overtaken hold for ioredis 5 too, which names no library."""

import runpy

from harness import *

os.environ["IOREDIS"] = "ioredis-5"
runpy.run_path(pathlib.Path(__file__).with_name("redirected_write_is_overtaken.py"))
