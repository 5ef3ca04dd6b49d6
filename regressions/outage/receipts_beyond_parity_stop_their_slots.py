#!/usr/bin/env python3
"""A block of a last copy is damaged beyond its parity. The slots whose receipts it held must still take writes to new keys.

This is `last_copy_hole_costs_more_than_its_keys.py --beyond-parity`. --control flips no bit.
"""

import pathlib
import runpy
import sys

sys.argv.append("--beyond-parity")
runpy.run_path(pathlib.Path(__file__).parent / "last_copy_hole_costs_more_than_its_keys.py")
