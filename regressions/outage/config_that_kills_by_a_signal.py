#!/usr/bin/env python3
"""A config that has every member that starts with it killed, as the kernel would for lack of memory, is rolled back.

The script kills those processes itself. With --control it kills none, and the config must reach every member.
"""

from harness import *

control = "--control" in sys.argv


def kill_those_with_the_config():
    while not stop.wait(0.002):
        for process in pathlib.Path("/proc").glob("[0-9]*"):
            try:
                *_, role, launch, _ = (process / "cmdline").read_text().split("\0")
                is_ours = role == "member" and launch.startswith(str(lab.root))
                if is_ours and str(33 * MIB) in pathlib.Path(launch).read_text():
                    os.kill(int(process.name), signal.SIGKILL)
            except (OSError, ValueError):
                pass


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=10)
    stop = threading.Event()
    if not control:
        threading.Thread(target=kill_those_with_the_config, daemon=True).start()
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=10, config={"cacheSize": "33MiB"}))
    state = "converged" if control else "rolledBack"
    is_over = lambda: (status := lab.status())["state"] == state and all(one["up"] for one in status["members"])
    lab.expect(lab.until(is_over, 40, 0.5), f"the cluster is {state} within 40 s, with every member up")
    stop.set()
    lab.show()
    lab.figure = f"the cluster is {lab.status()['state']}"
