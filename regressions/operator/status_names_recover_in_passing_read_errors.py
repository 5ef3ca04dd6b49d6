#!/usr/bin/env python3
"""While read errors come and go on every replica, `status` must not point to `ebb recover`.

This is `status_names_recover_in_long_read_errors.py --flaky`. --control has the errors on two of the three members.
"""

import pathlib
import runpy
import sys

sys.argv.append("--flaky")
runpy.run_path(pathlib.Path(__file__).parent / "status_names_recover_in_long_read_errors.py")
