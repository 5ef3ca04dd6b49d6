#!/usr/bin/env python3
"""Reads go on when one of three members dies while another's disk is too full for what it has missed.

--control overwrites nothing.
"""

import os
import pathlib
import runpy

os.environ.update(FULL="a-1", THEN="chaos down b-1")
runpy.run_path(str(pathlib.Path(__file__).with_name("full_disks_and_restarts_stop_reads.py")))
