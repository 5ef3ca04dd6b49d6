#!/usr/bin/env python3
"""During a pause, `ebb retire` names a host whose agent is stopped for a moment. Then the orchestrator's store is lost.

Either the command must warn that no host has saved the request, or the host must still be retiring afterwards. With `--control`
the agent isn't stopped.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=2, members=10)
    lab.ebb("pause", "db")
    if not control:
        os.kill(lab.get("hosts")["e-2"]["pid"], signal.SIGKILL)
    done = lab.ebb("retire", "e-2")
    lab.say(f"{done.stdout.splitlines()[0]}; warnings: {done.stderr.strip() or 'none'}")
    time.sleep(2)
    lab.ebb("chaos", "kill", "orchestrator")
    (lab.home / "orchestrator" / "store.redb").rename(lab.root / "store.redb.aside")
    lab.ebb("up")
    time.sleep(4)
    lab.ebb("resume", "db")
    lab.converges(40, 10)
    left = [name for name, volume in lab.get("volumes").items() if volume["host"] == "e-2"]
    retiring = lab.get("hosts")["e-2"]["retiring"]
    lab.expect(
        "saved" in done.stderr or (retiring and not left),
        f"e-2 is retiring ({retiring}), and `wait` leaves no volume on it ({left})",
    )
    lab.figure = f"e-2 is {'' if retiring else 'not '}retiring, with {len(left)} volumes"
