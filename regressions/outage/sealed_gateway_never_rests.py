#!/usr/bin/env python3
"""A sealed gateway with no clients must be as idle as an open one, however many clusters it serves.

A fleet's retirement seals many at once, and for as long as their hosts drain. With --control the host isn't sealed.
"""

# Expected to fail: the gateway rests only some seconds after its seal.
from harness import *


def wake_ups(host: str) -> int:
    """Of its gateway, in three seconds."""
    pid = subprocess.check_output(["pgrep", "-f", f"internal gateway {lab.home}/hosts/{host}/"], text=True).strip()

    def total():
        threads = [path.read_text() for path in pathlib.Path(f"/proc/{pid}/task").glob("*/status")]
        loops = [text for text in threads if text.startswith("Name:\tgateway\n")]
        return sum(int(text.partition("\nvoluntary_ctxt_switches:")[2].split()[0]) for text in loops)

    before = total()
    time.sleep(3)
    return total() - before


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    for number in range(6):
        lab.create(f"db{number}", members=5)
    if "--control" not in sys.argv:
        lab.ebb("maintenance", "e-1", "--for", "5m")
        lab.ebb("wait", "--hosts", "e-1", "--timeout", "60s")
    sealed, other = wake_ups("e-1"), wake_ups("d-1")
    lab.expect(0 < sealed <= 3 * other, "a sealed gateway wakes about as often as an open one")
    lab.figure = f"{sealed} wake-ups in 3 s, and {other} of an open gateway"
