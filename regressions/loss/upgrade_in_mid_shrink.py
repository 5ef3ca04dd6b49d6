#!/usr/bin/env python3
"""Every process of an earlier release (EBB_OLD) is killed in the middle of a shrink, under load, and this one is started on its home.

No disk may count as lost or damaged, the shrink must finish, and every acknowledged write must read back.

A stage's name says how far the first leaver gets. --reboot also drops the marks. --control starts the earlier release again.
"""

import contextlib
import re

import harness
from harness import *

stage = next((word for word in sys.argv if word in STAGES), "excluded")
harness.EBB = os.environ["EBB_OLD"]
with Lab() as lab:

    def signal_all(number):
        lines = subprocess.run(["ps", "-ww", "-eo", "pid,args"], capture_output=True, text=True).stdout.splitlines()
        pids = [int(line.split()[0]) for line in lines if str(lab.home) in line]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return pids

    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=160, members=10, shards=32)
    leavers = lab.scale(5)
    has_reached = lambda: any(stage in lab.stages()[leaver] for leaver in leavers)
    assert lab.until(has_reached, 60, 0.02), f"no leaver was {stage}"
    signal_all(signal.SIGSTOP)
    assert lab.until(lambda: not signal_all(signal.SIGKILL), 10)
    volumes = len(list(lab.home.glob("hosts/*/volumes/*/data")))
    assert volumes > 5, "the shrink was over"
    logs = {log: log.stat().st_size for log in lab.home.glob("hosts/*/pods/*/*log")}
    assert logs

    if "--control" not in sys.argv:
        harness.EBB = EBB
    if "--reboot" in sys.argv:
        for launch in lab.home.glob("hosts/*/pods/*/*.json"):
            for marks in re.findall(r'"marks":\s*"([^"]+)"', launch.read_text()):
                shutil.rmtree(marks, ignore_errors=True)
    lab.ebb("up", "--convert")
    lab.converges(60, 5)
    said = [line for log, at in logs.items() if log.exists() for line in log.read_bytes()[at:].decode().splitlines()]
    alarms = [line for line in said if re.search("new id|damaged|missing from", line)]
    lab.expect(said and not alarms, f"every disk opens whole {alarms[:3] or ''}")
    lab.figure = f"killed with {volumes} volumes, once a leaver was {stage}"
