#!/usr/bin/env python3
"""Each change of a cluster's state that lasts 2.5 s leaves an event, while another cluster's coordinators hardly answer.

With --control they answer as usual.
"""

from harness import *

PAUSES = 4


def hold_up(pids: list[int], done: threading.Event) -> None:
    """The short stops show the coordinators to be slow rather than gone, so the long ones are waited out."""
    for seconds in [0.45] * 6 + [4.5, 0.45, 0.45, 0.45] * 10:
        for number, lasts in (signal.SIGSTOP, seconds), (signal.SIGCONT, 0.05):
            for pid in pids:
                os.kill(pid, number)
            done.wait(lasts)


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    lab.create("other", members=3, coordinators=3)
    pids = [pod["pid"] for name, pod in lab.get("pods").items() if name.startswith("other-")]
    done = threading.Event()
    holder = threading.Thread(target=hold_up, args=([] if "--control" in sys.argv else pids, done))
    holder.start()
    time.sleep(3)
    for command in ["pause", "resume"] * PAUSES:
        lab.ebb(command, "db")
        time.sleep(2.5)
    done.set()
    holder.join()
    lab.say(events := lab.ebb("events", "db").stdout)
    lab.expect(events.count("db is paused,") == PAUSES, "each pause is recorded")
    lab.figure = f"{events.count('db is paused,')} of {PAUSES} pauses left an event"
