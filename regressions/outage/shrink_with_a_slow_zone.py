#!/usr/bin/env python3
"""Every disk of zone e takes 100 ms to sync. A shrink must end by itself all the same, and lose nothing.

SLOW gives other flags for `ebb chaos slow`, and support/main_job.py the size. With --control nothing is slow.
"""

import main_job
from harness import *

with Lab() as lab:
    main_job.start(lab)
    how = os.environ.get("SLOW", "--disk 100ms").split()
    main_job.shrink(lab, lambda: "--control" in sys.argv or lab.ebb("chaos", "slow", "e", *how))
    lab.ebb("chaos", "heal")
