#!/usr/bin/env python3
"""A member needs at most cacheSize plus 256 MiB, which is 320 MiB by default (H13, docs/deploy.md). Disks may hang (F6).

One of four members' disks hangs while clients write 900 MiB of 16 KiB values. Needs root, for a loop device and `fsfreeze`.
With --slow its syncs take 3 s instead. With --control the disk is sound.
"""

import re

from harness import *

LIMIT, VALUE = 320, os.urandom(256) * 64


def anonymous_mib(pid):
    return int(re.search(r"RssAnon:\s+(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1]) // 1024


own_mounts()
with Lab() as lab:
    image, folder = lab.root / "disk.img", lab.home / "hosts" / "d-1" / "volumes"
    with image.open("wb") as file:
        file.truncate(4096 * MIB)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    lab.mount(folder, "-o", "loop", image)
    folder.chmod(0o700)
    lab.start("--hosts", "a=1,b=1,c=1,d=1", mib=1, members=4, coordinators=3)
    pids = {pod["host"]: pod["pid"] for pod in lab.get("pods").values() if pod["role"] == "member"}
    client, peaks, written = Client(lab.url, 30), collections.Counter(), 0
    try:
        if "--slow" in sys.argv:
            lab.ebb("chaos", "slow", "d-1", "--disk", "3s")
        elif "--control" not in sys.argv:
            subprocess.run(["fsfreeze", "--freeze", folder], check=True)
        end = time.monotonic() + 40
        while written < 900 * MIB and time.monotonic() < end:
            replies = client.batch([("SET", f"key:{random.randrange(3000)}", VALUE) for _ in range(256)])
            written += replies.count("OK") * len(VALUE)
            peaks |= collections.Counter({host: anonymous_mib(pid) for host, pid in pids.items()})
        lab.show()
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", folder], capture_output=True)
    lab.ebb("chaos", "heal")
    lab.expect(max(peaks.values()) <= LIMIT, f"every member stays within {LIMIT} MiB")
    lab.figure = f"after {written // MIB} MiB of writes, the peaks in MiB are {dict(peaks)}"
