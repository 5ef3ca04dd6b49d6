#!/usr/bin/env python3
"""The disk of one host of ten turns read-only. It is the host whose name sorts first. Every pod is then deleted.

One bad disk must not keep the cluster down: with nobody acting, the pods must be back and writes taken within 75 s.
With `--control` the bad disk is another host's.
"""

from harness import *

own_mounts()
control = "--control" in sys.argv
with Lab() as lab:
    host = "b-2" if control else "a-1"
    folder = lab.home / "hosts" / host
    lab.mount(folder, "-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs")
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=10)
    lab.mount(folder, "--bind", "-o", "ro", folder)
    lab.expect(lab.until(lambda: "can't be written to" in lab.complaints(), 15), "status names the disk")
    lab.say(f"the operator is on {lab.get('pods')['ebb-operator']['host']}, and the bad disk on {host}")
    lab.ebb("delete", "pods", "--all")
    client = Client(lab.url, 1)
    is_back = lab.until(lambda: all(client.call("SET", f"probe:{n}", 1) == "OK" for n in range(20)), 75, 0.5)
    lab.show()
    lab.say("ebb get pods\n" + lab.ebb("get", "pods").stdout)
    lab.expect(is_back, "writes are taken again within 75 s")
    lab.figure = f"{sum(bool(it['pid']) for it in lab.get('pods').values())} of 11 pods run"
    if not is_back:
        lab.ebb("delete", "pods", "ebb-operator")
        time.sleep(5)
        lab.say(f"after the command that status gives, the operator is on {lab.get('pods')['ebb-operator']['host']}")
        lab.ebb("maintenance", host, "--for", "5m", "--force")
