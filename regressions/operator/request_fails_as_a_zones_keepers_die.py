#!/usr/bin/env python3
"""Each of three zones has three hosts with members, and three empty ones. The empty ones, which joined first, are switched off.
Once they are back, the hosts with zone a's members are switched off.

Every zone has a live host throughout, so each request must be saved. With `--control` no host is switched off.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    empty = list(lab.get("hosts"))
    lab.ebb("up", "--hosts", "a=6,b=6,c=6")
    config = lab.root / "kubeconfig"
    config.write_text(lab.ebb("kubeconfig").stdout)
    subprocess.run(["kubectl", "--kubeconfig", config, "--cache-dir", lab.root / "cache", "cordon", *empty], check=True)
    lab.create(members=9, coordinators=3)
    codes = []
    for request, hosts in [("pause", empty), ("resume", ["a-4", "a-5", "a-6"])]:
        time.sleep(2)
        if "--control" not in sys.argv:
            lab.ebb("chaos", "down", *hosts)
        done = lab.ebb(request, "db", check=False)
        lab.expect(done.returncode == 0, f"the {request} is saved {done.stderr}")
        codes.append(done.returncode)
        lab.ebb("chaos", "heal")
        lab.until(lambda: all(host["ready"] for host in lab.get("hosts").values()), 20)
    lab.figure = f"the commands exited {codes}"
