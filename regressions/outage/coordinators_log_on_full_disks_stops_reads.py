#!/usr/bin/env python3
"""The coordinators' log doesn't run out of room on full disks, so members that restart there serve reads.

It is `restart_on_full_disks_stops_reads` with 24 members, whose own logs then have few shards each.
"""

import os
import runpy

os.environ["MEMBERS"] = "24"
runpy.run_path(os.path.join(os.path.dirname(__file__), "restart_on_full_disks_stops_reads.py"))
