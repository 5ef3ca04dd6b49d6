#!/usr/bin/env python3
"""With `--hold`, "drained leavers are kept for that long" (docs/planning.md), and a shrink goes on during an upgrade.

A hold begins on 0.6.0 (EBB_0_6_0). The installation is upgraded, rolled back and upgraded again. The leavers must be kept
through all of that, and must go by themselves once the hold has ended.

--control upgrades nothing.
"""

import datetime
import re

import harness
from harness import *

NEW, HOLD = EBB, 100

with Lab() as lab:
    harness.EBB = OLD = shutil.copy(os.environ["EBB_0_6_0"], lab.root / "ebb")
    lab.start("--hosts", "a=2,b=2,c=2", members=6, coordinators=3, shards=16, mib=8)
    leavers = lab.scale(3, "--hold", f"{HOLD}s")
    folders = [lab.get("volumes")[name]["path"] for name in leavers]
    told = lab.until(lambda: re.search(r"until (20\S+Z)", lab.complaints()), 40, 0.5)[1]
    end = datetime.datetime.fromisoformat(told).timestamp()

    def is_held_on(program):
        version = subprocess.check_output([program, "--version"], text=True).split()[1]
        try:
            pods, complaints = lab.get("pods").values(), lab.complaints()
        except RuntimeError:  # The orchestrator restarts on the way.
            return False
        is_done = "upgrade" not in complaints if program == OLD else "is not finalized" in complaints
        is_done &= all(pod.get("version", "").startswith(version) for pod in pods)
        return is_done and "`ebb cancel db` keeps them" in complaints

    steps = [(NEW, ["--to", NEW]), (OLD, ["--rollback"]), (NEW, ["--to", NEW])]
    for program, flags in [] if "--control" in sys.argv else steps:
        lab.ebb("upgrade", *flags)
        is_held = lambda program=program: is_held_on(program)
        assert lab.until(is_held, 60, 0.5), f"no hold is shown after ebb upgrade {flags}"
        time.sleep(5)
        assert lab.until(is_held, 20, 0.5), "the hold is over"
        lab.expect(all(map(os.path.exists, folders)), f"the leavers are kept after `ebb upgrade {flags[0]}`")
    assert lab.until(lambda: not all(map(os.path.exists, folders)), HOLD + 60), "the hold never ended"
    late = time.time() - end
    lab.figure = f"the first volume went {late:.0f} s after the end that 0.6.0 gave"
    lab.expect(late > -1, "the leavers are kept until then")
    lab.converges(60, 3)
    lab.read_back()
