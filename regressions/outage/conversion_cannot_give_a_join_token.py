#!/usr/bin/env python3
# Expected to fail: the bug is open.
"""In an upgrade from 735e710f, a host that calls from another address than it advertises "needs a join token" (CHANGELOG.md).

Three such hosts are converted, and the store is sound. Either the conversion must end, or a join token must be had. With `--control` a route
makes each call from the address that it advertises.
"""

import harness
from harness import *
from machines import CONTROL_IP, Machines

OLD, HOSTS, URL = os.path.abspath(os.environ["EBB_SHARED_TOKEN"]), ["a-1", "b-1", "c-1"], f"https://{CONTROL_IP}:7400"
UP = ["up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400"]

with Lab() as lab:
    machines, harness.EBB = Machines(lab), OLD
    lab.ebb(*UP)
    addresses = {host: f"10.9.0.{n}" for n, host in enumerate(HOSTS, 100)}
    for host, ip in addresses.items():
        token = shutil.copy(lab.home / "token", machines.add(host))
        subprocess.run([*machines.entries[host], *f"ip address add {ip}/24 dev own".split()], check=True)
        flags = ["--token-file", token, "--name", host, "--zone", host[0], "--advertise", ip]
        machines.start(host, "agent", "--join", URL, *flags, program=OLD)
    lab.until(lambda: len(lab.get("hosts")) == 3, 20)
    lab.create(members=3, coordinators=3)
    for home in lab.homes:
        lab.ebb("down", home=home, check=False)

    harness.EBB = EBB
    for host, ip in addresses.items():
        if "--control" in sys.argv:
            route = f"ip route add {CONTROL_IP} dev own src {ip}"
            subprocess.run([*machines.entries[host], *route.split()], check=True)
        machines.start(host, "up", "--convert")
    has_ended = not lab.ebb(*UP, "--convert", check=False).returncode
    has_token = not lab.ebb("token", "create", "hosts", "--role", "join", check=False).returncode
    lab.expect(has_ended or has_token, "the conversion ends, or gives a join token")
    lab.figure = f"it has ended: {has_ended}, and gives a token: {has_token}"
