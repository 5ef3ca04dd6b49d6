#!/usr/bin/env python3
# Expected to fail
"""A returning member must not free the only sound copy of a key, even before an upgrade is finalized. --control finalizes it."""

import unfinalized

unfinalized.run("loss/returning_member_beside_three_damaged_replicas.py")
