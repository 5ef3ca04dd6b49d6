#!/usr/bin/env python3
"""A coordinator's disk hangs. Its replicas are rebuilt elsewhere, and its zone has a sound member that could vote.

If `status` then says that the cluster survives the loss of 2 zones, it must: two other zones are stopped, and the
database must stay up. Needs root, for a loop device and `fsfreeze`. With `--control` the disk doesn't hang.
"""

from harness import *

own_mounts()
control = "--control" in sys.argv
with Lab() as lab:
    image, volumes = lab.root / "disk.img", lab.home / "hosts" / "b-1" / "volumes"
    with image.open("wb") as file:
        file.truncate(1024 * MIB)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    lab.mount(volumes, "-o", "loop", image)
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=4, members=5, replaceAfter="10s")
    lab.ebb("up", "--hosts", "a=1,b=2,c=1,d=1,e=1")
    lab.ebb("scale", "db", "--zones", "a=1,b=2,c=1,d=1,e=1")
    lab.converges(20)
    if not control:
        subprocess.run(["fsfreeze", "--freeze", volumes], check=True)
    try:
        time.sleep(5 if control else 55)
        lab.show()
        survives = lab.status()["survivesZoneLosses"]
        lab.ebb("chaos", "down", *["d", "e"][:survives])
        time.sleep(12)
        lab.show()
        client = Client(lab.url, 1)
        written = sum(client.call("SET", f"probe:{number}", 1) == "OK" for number in range(20))
        lab.expect(written == 20, f"it survives the loss of {survives} zones ({written} of 20 writes are taken)")
        lab.figure = f"said to survive {survives} zones, {written} of 20 writes taken without them"
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", volumes], capture_output=True)
        lab.ebb("chaos", "heal")
