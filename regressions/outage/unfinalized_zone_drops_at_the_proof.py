#!/usr/bin/env python3
# Expected to fail
"""Reads must go on if a zone drops just after a proof, even before an upgrade is finalized. --control finalizes it."""

import unfinalized

unfinalized.run("outage/zone_drops_at_the_proof_and_reads_stop.py")
