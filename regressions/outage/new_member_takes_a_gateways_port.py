#!/usr/bin/env python3
"""A gateway keeps its port for the cluster's life, because clients remember it (docs/deploy.md), also through a reboot.

Two clusters share 5 hosts and a range of 70 ports. After a reboot one host is late, and meanwhile one cluster grows by 15 members. Once
the host is back its gateway must have its ports. With `--control` the machine doesn't reboot.
"""

from harness import *

own_mounts()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", "/dev/shm"], check=True)
MEMORY = pathlib.Path(f"/dev/shm/ebb-{os.geteuid()}")


def ports():
    served = json.loads((lab.home / "hosts" / "e-1" / "gateway" / "served.json").read_text())["clusters"]
    return {name: (it["port"], it.get("quietPort")) for name, it in served.items()}


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1", "--ports", "7000-7069")
    for name in ["db", "c2"]:
        lab.create(name, members=5, coordinators=3, shards=8)
    time.sleep(2)
    before = ports()
    lab.stop_unnoticed("e-1")
    lab.ebb("down")
    if "--control" not in sys.argv:
        shutil.rmtree(MEMORY)
    lab.ebb("up")
    time.sleep(7)
    lab.say(lab.ebb("get", "hosts").stdout)
    lab.ebb("scale", "db", "--zones", "a=5,b=5,c=5,d=4,e=1")
    assert lab.until(lambda: sum(bool(it["pid"]) for it in lab.get("pods").values()) >= 24, 30)
    lab.ebb("chaos", "heal")
    lab.converges(40)
    time.sleep(3)
    lab.expect(ports() == before, "the late gateway keeps its ports")
    lab.figure = f"its ports were {before}, and are {ports()}"
