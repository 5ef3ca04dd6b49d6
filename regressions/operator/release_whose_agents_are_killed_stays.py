#!/usr/bin/env python3
"""After an upgrade that isn't finalized, a host's agent is killed every 5 s for as long as it runs the new program, as the kernel
would kill one that leaks memory. `ebb up` starts it again, as systemd would.

After three crashes that machine must go back to the old program. With `--control` the signal is a segmentation fault.
"""

from harness import *
from rebuilds import rebuild


def agents():
    found = subprocess.run(["pgrep", "-f", f"internal agent.*{lab.home}/hosts/a-1/"], capture_output=True, text=True)
    return [int(pid) for pid in found.stdout.split()]


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    lab.ebb("upgrade", "--to", rebuild(lab), "--soak", "1s")
    lab.ebb("wait", "--all", "--timeout", "30s")
    for _ in range(6):
        time.sleep(0.5)
        lab.ebb("up")
        time.sleep(5)
        [pid] = agents()
        if is_back := os.stat(f"/proc/{pid}/exe").st_size == os.stat(EBB).st_size:
            break
        os.kill(pid, signal.SIGSEGV if "--control" in sys.argv else signal.SIGKILL)
    lab.figure = f"the agent runs the {'old' if is_back else 'new'} program"
    lab.expect(is_back, "it goes back to the old program")
