#!/usr/bin/env python3
"""A machine on which the new program keeps crashing goes back to the old one.

During the soak a new gateway aborts three times, each after it has served for 2 s, as a stack overflow would make it. Each time closes
its connections. The upgrade must be rolled back. With --control a person rolls it back.
"""

from harness import *
from rebuilds import gateways, pid_of, rebuild

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    events = lambda: lab.ebb("events", check=False).stdout
    own = gateways(lab)[0]
    lab.ebb("upgrade", "--to", rebuild(lab), "--soak", "1h")
    lab.expect(lab.until(lambda: "restarting its members" in events(), 60), "the machines have moved")
    for _ in range(3):
        time.sleep(2.5)
        os.kill(pid_of(lab, own), signal.SIGABRT)
    if "--control" in sys.argv:
        lab.ebb("upgrade", "--rollback")
    lab.expect(lab.until(lambda: "is back on" in events(), 30), "it is rolled back")
