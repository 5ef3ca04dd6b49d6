#!/usr/bin/env python3
"""A sound operator stays where it is while a cluster's coordinators answer nobody.

They are late for a while, as under overload, and then freeze for 12 s in a shrink. With --control they freeze with no such warning.
"""

from harness import *


def signal_all(pids: list[int], number: int) -> None:
    for pid in pids:
        os.kill(pid, number)


with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2", mib=8, members=6, coordinators=3)
    lab.scale(3, "--drain-rate", "100KiB")
    time.sleep(3)
    pods = lab.get("pods")
    coordinators = [pods[name]["pid"] for name in lab.status()["coordinators"]]
    for _ in range(0 if "--control" in sys.argv else 8):
        signal_all(coordinators, signal.SIGSTOP)
        time.sleep(0.45)
        signal_all(coordinators, signal.SIGCONT)
        time.sleep(0.03)
    signal_all(coordinators, signal.SIGSTOP)
    time.sleep(12)
    signal_all(coordinators, signal.SIGCONT)
    has_stayed = lab.get("pods")["ebb-operator"]["pid"] == pods["ebb-operator"]["pid"]
    lab.say(lab.ebb("events").stdout)
    lab.expect(has_stayed, "the operator is the same process")
    lab.figure = f"the operator {'stayed' if has_stayed else 'was moved'}"
    lab.ebb("cancel", "db")
    lab.converges(60)
