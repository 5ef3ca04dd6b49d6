#!/usr/bin/env python3
"""One host's hung disk must not keep a whole cluster down after every pod is deleted.

The disk of host a-1 hangs, and 2 s later every pod is deleted. The other nine hosts are sound, so every shard must take writes
within 15 s. Needs root, for a loop device and `fsfreeze`. With --control the hung disk is that of e-2.
"""

from harness import *

own_mounts()
with Lab() as lab:
    host = "e-2" if "--control" in sys.argv else "a-1"
    image, folder = lab.root / "disk.img", lab.home / "hosts" / host
    with image.open("wb") as file:
        file.truncate(1024 * MIB)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    lab.mount(folder, "-o", "loop", image)
    folder.chmod(0o700)
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=10)
    while (operator := lab.get("pods")["ebb-operator"]["host"]) == host:
        lab.ebb("delete", "pods", "ebb-operator")
    assert os.path.ismount(folder)
    subprocess.run(["fsfreeze", "--freeze", folder], check=True)
    try:
        time.sleep(2)
        began = time.monotonic()
        threading.Thread(target=lab.ebb, args=("delete", "pods", "--all"), daemon=True).start()
        time.sleep(0.5)
        Client(lab.url, 60).insist([("SET", f"probe:{n}", "x") for n in range(1000)], began + 60)
        took = time.monotonic() - began
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", folder], check=True)
    places = [line.split()[-1] for line in lab.ebb("events").stdout.splitlines() if "OperatorPlaced" in line]
    lab.figure = (
        f"every shard took writes after {took:.0f} s; the operator ran on {operator}; its pods went on {places}"
    )
    lab.expect(took < 15, "every shard takes writes within 15 s")
    lab.converges(30)
