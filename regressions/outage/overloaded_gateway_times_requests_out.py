#!/usr/bin/env python3
# Expected to fail
"""A request that overload keeps from running is refused promptly (docs/clients.md, Overload).

As measures/goodput, with small writes at five times the peak. With --control they come at half of it.
"""

import os
import pathlib
import runpy
import sys

os.environ |= {"KIND": "small", "TIMES": "0.5" if "--control" in sys.argv else "5", "NONE_LATE": "1"}
runpy.run_path(str(pathlib.Path(__file__).parent / "../measures/goodput.py"))
