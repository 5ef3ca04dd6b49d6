#!/usr/bin/env python3
"""Ana and Bob have a host in maintenance. It restarts, Bob ends his longer one, and then Ana's runs out.

"The host stays sealed until it has restarted", and "only a restart after the newest began counts" (docs/cli.md), which this one is.
With --control Bob ends his after hers has run out.
"""

from harness import *

with Lab() as lab:
    url = lab.json("up", "--hosts", "a=1,b=1,c=1,d=1")["url"]
    lab.create(members=4, coordinators=3)
    ana, bob = lab.root / "ana", lab.root / "bob"
    for home in (ana, bob):
        (token := lab.root / "token").write_text(lab.ebb("token", "create", home.name, "--role", "operator").stdout)
        lab.ebb("connect", url, "--token-file", token, home=home)
    lab.ebb("maintenance", "a-1", "--for", "25s", home=ana)
    has_run_out = time.monotonic() + 27
    lab.ebb("maintenance", "a-1", "--for", "30m", home=bob)
    lab.ebb("wait", "--hosts", "a-1", "--timeout", "15s")
    lab.ebb("chaos", "down", "a-1")
    lab.ebb("chaos", "revive", "a-1")
    time.sleep(27 if "--control" in sys.argv else 5)
    lab.ebb("maintenance", "a-1", "--for", "0s", home=bob)
    time.sleep(max(0, has_run_out - time.monotonic()))
    is_open = lab.until(lambda: "has run out" not in lab.complaints(), 8)
    lab.expect(is_open, "a-1 takes clients again")
    lab.figure = f"the seal is lifted: {is_open}"
