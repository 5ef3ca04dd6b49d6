#!/usr/bin/env python3
"""As fast_clocks_after_a_boot_expire_new_keys, but every member's machine boots two hours fast. With --control only one does."""

import runpy
import sys

sys.argv.append("--all")
runpy.run_module("fast_clocks_after_a_boot_expire_new_keys")
