#!/usr/bin/env python3
"""Cancelling an upgrade's rollout rolls the upgrade back (docs/upgrades.md), and `ebb cancel --all` ends a rollout (docs/runbook.md).

An upgrade to EBB_NEXT is paused with `ebb pause --all` before every machine has moved, and is then cancelled with `ebb cancel --all`.
With --control the cancel names the rollout.
"""

from harness import *


def versions():
    """No command is answered while the controller restarts."""
    rows = lambda kind: json.loads(lab.until(lambda: lab.ebb("get", kind, "-o", "json", check=False).stdout, 20))
    return collections.Counter(row["version"] for kind in ["hosts", "controllers"] for row in rows(kind))


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5)
    before = versions()
    lab.ebb("upgrade", "--to", os.path.abspath(os.environ["EBB_NEXT"]))
    assert lab.until(lambda: lab.ebb("pause", "--all", check=False).returncode == 0, 10)
    time.sleep(4)
    lab.say(f"paused: {dict(versions())}")
    done = lab.ebb("cancel", "rollout-1" if "--control" in sys.argv else "--all")
    lab.say(f"cancel: {done.stdout}{done.stderr}")
    time.sleep(12)
    after = versions()
    lab.say(lab.ebb("get", "rollouts").stdout)
    lab.ebb("resume", "--all")
    waited = lab.ebb("wait", "--all", "--timeout", "30s", check=False).returncode
    lab.figure = f"after the cancel the machines run {dict(after)}, and `wait --all` exits {waited}"
    lab.expect(versions() == before, "every machine runs the old program")
