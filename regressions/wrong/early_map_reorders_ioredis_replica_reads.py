#!/usr/bin/env python3
"""As hand_over_reorders_ioredis_replica_reads, but the client has its next map before its redirected connection is ready.

A busy machine causes that now and then. Here the client's ready check is delayed.
"""

import os
import runpy

os.environ["LATE_READY"] = "1"
runpy.run_module("hand_over_reorders_ioredis_replica_reads")
