#!/usr/bin/env python3
"""No crowd of callers can stop a process, the tunnel that `kubectl` uses with several controllers included.

With the advised limit of 4,096 open files, 5,000 idle connections with no credentials are made to the tunnel's port on loopback.
Its process must live. `--control` makes 500.
"""

from crowds import *

limit_open_files(4096)
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--controllers", 3)
    lab.ebb("kubeconfig")
    lab.ebb("kubectl-token")
    before = processes(lab)
    assert "tunnel" in before.values()
    crowd = Crowd(lab, [address_of(json.loads((lab.home / "tunnel.json").read_text()))], 500 if CONTROL else 5000)
    time.sleep(1)
    dead = died(lab, before)
    crowd.leave()
    lab.expect(not dead, f"every process lives {(lab.home / 'tunnel.log').read_text().strip()}")
    lab.figure = f"stopped: {dead}"
