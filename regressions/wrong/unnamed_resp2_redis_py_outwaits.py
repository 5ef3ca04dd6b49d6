#!/usr/bin/env python3
"""unnamed_redis_py_outwaits.py with `protocol=2`, where the library sends nothing that redis-cli doesn't."""

import pathlib
import runpy
import sys

sys.argv.append("--resp2")
runpy.run_path(str(pathlib.Path(__file__).with_name("unnamed_redis_py_outwaits.py")))
