#!/usr/bin/env python3
"""A machine with no volumes has a storage machine's name by mistake, and is refused. Then the orchestrator's store is lost, and
that machine happens to join a second before the real one.

The machine that has the volumes must keep its name and its members, and the cluster must stay converged. With `--control` the
real one joins first.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    real = lab.agent("real", "box", "e")
    lab.until(lambda: "box" in lab.get("hosts"), 10)
    lab.start(mib=2, members=5)
    member = next(name for name, volume in lab.get("volumes").items() if volume["host"] == "box")
    other = lab.agent("other", "box", "e", "127.0.0.2")
    lab.expect(lab.until(lambda: "claims to be host box" in lab.complaints(), 5), "the other machine is refused")

    late = other if control else real
    late.send_signal(signal.SIGSTOP)
    lab.ebb("chaos", "kill", "orchestrator")
    (lab.home / "orchestrator" / "store.redb").rename(lab.root / "store.redb.aside")
    lab.ebb("up")
    time.sleep(1)
    late.send_signal(signal.SIGCONT)
    time.sleep(5)
    running = len(lab.member_processes(member))
    lab.expect(
        running == 1,
        f"{member} still runs on the real machine, whose agent last said: {real.log.read_text().splitlines()[-1][28:]}",
    )
    other.kill()
    lab.converges(20, 5)
    lab.figure = f"{running} processes run as {member}"
