#!/usr/bin/env python3
"""`SET ... IFEQ` overwrites no change, even where no gateway can know that a watch was lost (docs/clients.md#watch).

As proxy_closes_a_watchers_connection, but the proxy then drops a client and keeps its connection to the gateway.
"""

import runpy
import sys

sys.argv.append("--keep")
runpy.run_module("proxy_closes_a_watchers_connection")
