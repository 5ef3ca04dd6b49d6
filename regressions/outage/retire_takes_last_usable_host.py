#!/usr/bin/env python3
"""Zone b has two hosts, and `status` says that the disk of one can't be written to. The other is retired.

`retire` never takes a zone's last usable host, so that must be refused with exit 3. In any case, a member of
another zone that is dead for `replaceAfter` (5 s here) must still be replaced. With `--control` no host is retired.
"""

from harness import *

own_mounts()
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=5, replaceAfter="5s")
    hosts = {it["zone"]: it["host"] for it in lab.members().values()}
    volumes = lab.home / "hosts" / ({"b-1", "b-2"} - {hosts["b"]}).pop() / "volumes"
    lab.mount(volumes, "--bind", "-o", "ro", volumes)
    lab.expect(lab.until(lambda: "can't be written to" in lab.complaints(), 15), "status names the disk")
    if "--control" not in sys.argv:
        done = lab.ebb("retire", hosts["b"], check=False)
        lab.say(done.stdout + done.stderr)
        lab.expect(done.returncode == 3, f"the retirement is refused (exit {done.returncode})")
    victim = next(name for name, it in lab.members().items() if it["zone"] == "d")
    lab.ebb("chaos", "down", hosts["d"])
    is_replaced = lab.until(lambda: victim not in lab.get("volumes"), 45, 0.5)
    lab.show()
    lab.expect(is_replaced, f"{victim}, in zone d, is replaced within 45 s")
    lab.figure = f"the dead member is {'replaced' if is_replaced else 'not replaced'}"
