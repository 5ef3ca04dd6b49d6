#!/usr/bin/env python3
# Expected to fail
"""`ebb cancel rollout-1` undoes only what the rollout changed, and leaves a change of yours that was already running (docs/rollouts.md).

One person retires a-3. While it drains, another begins a shrink with `--retire auto --at-once 1`, and cancels that rollout. a-3 must still
be emptied. With --control the shrink has no `--retire auto`.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=3,b=3,c=3", mib=16, members=9, coordinators=3, drainRate="512KiB")
    lab.ebb("retire", "a-3")
    assert lab.until(lambda: lab.status()["drain"]["bytesMoved"], 20)

    retire = [] if "--control" in sys.argv else ["--retire", "auto"]
    lab.say(lab.ebb("scale", "--all", "--members", 6, *retire, "--at-once", 1).stdout)
    assert lab.until(lambda: lab.get("clusters")["db"]["spec"]["members"] == 6, 20)
    assert lab.get("hosts")["a-3"]["members"] == 1
    cancel = lab.ebb("cancel", "rollout-1")
    lab.say(cancel.stdout + cancel.stderr)

    waited = lab.ebb("wait", "--hosts", "a-3", "--timeout", "60s", check=False)
    lab.show()
    lab.expect(waited.returncode == 0, "the host that was retired before the rollout is emptied")
    lab.figure = f"a-3 waits on: {lab.get('hosts')['a-3']['waitingOn']}; the ledger has {dict(lab.stages())}"
