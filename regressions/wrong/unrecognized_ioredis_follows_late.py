#!/usr/bin/env python3
"""The case of unrecognized_ioredis_is_overtaken holds if the second call is answered before the first is sent again."""

import runpy

from harness import *

os.environ["FOLLOWS_LATE"] = "1"
runpy.run_path(pathlib.Path(__file__).with_name("unrecognized_ioredis_is_overtaken.py"))
