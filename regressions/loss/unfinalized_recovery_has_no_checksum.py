#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""`one_bit_in_recovery_voids_saved_requests`, in an upgrade that is not finalized. With --control it is finalized."""

import unfinalized

unfinalized.run("loss/one_bit_in_recovery_voids_saved_requests.py")
