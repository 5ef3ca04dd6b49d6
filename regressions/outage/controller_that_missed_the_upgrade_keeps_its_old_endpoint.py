#!/usr/bin/env python3
"""A control machine that was away during an upgrade from 0.5.0 (EBB_PREVIOUS) catches up, and so does its endpoint.

docs/upgrades.md: "An upgrade doesn't wait for an absent machine, which fetches the program when it returns."

After the finalize, and before the machine returns, the spec gets `maxP99`, which 0.5.0 can't parse. --control leaves that out.
"""

import harness
from harness import *

OLD, SPEC = os.environ["EBB_PREVIOUS"], {"members": 3, "coordinators": 3, "shards": 4}


def behind():
    """The roles of the machine's processes that run another program."""
    found = subprocess.run(["pgrep", "-af", f"internal [a-z]* {absent}$"], capture_output=True, text=True).stdout
    processes = [line.split() for line in found.splitlines()]
    is_current = lambda pid: subprocess.run(["cmp", "-s", f"/proc/{pid}/exe", EBB]).returncode == 0
    return sorted({"orchestrator", "endpoint"} - {words[3] for words in processes if is_current(words[0])})


with Lab() as lab:
    signal.alarm(270)
    harness.EBB, absent = OLD, lab.root / "third"
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400")
    for number, home in enumerate([lab.root / "second", absent], 2):
        lab.homes.append(home)
        join = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
        lab.ebb("up", *join, "--advertise", f"127.0.0.{number}", home=home)
    lab.create(**SPEC)

    lab.ebb("down", home=absent)
    assert lab.until(lambda: lab.ebb("upgrade", "--to", EBB, "--soak", "1s", check=False).returncode == 0, 30, 1)
    assert lab.until(lambda: lab.ebb("upgrade", "--finalize", check=False).returncode == 0, 120, 1)
    harness.EBB = EBB
    if "--control" not in sys.argv:
        lab.ebb("apply", "-f", "-", stdin=lab.spec(**SPEC, maxP99="50ms"))

    lab.children.append(subprocess.Popen([OLD, "--home", absent, "up"], env=lab.env))
    lab.expect(
        lab.until(lambda: not behind(), 60, 1), "its controller and endpoint run the new program within a minute"
    )
    lab.figure = f"behind: {behind() or 'nothing'}"
