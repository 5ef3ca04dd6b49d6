#!/usr/bin/env python3
# Expected to fail
"""Two old coordinators' disks must undo no write that late members have, even before an upgrade is finalized. --control finalizes it."""

import unfinalized

unfinalized.run("loss/old_coordinators_outrun_late_members.py")
