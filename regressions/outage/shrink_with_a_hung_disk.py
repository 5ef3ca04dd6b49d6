#!/usr/bin/env python3
"""The disk of host a-1 hangs for good. A shrink must end by itself all the same, and lose nothing.

Needs root, for a loop device and `fsfreeze`. support/main_job.py gives the size. With --control nothing hangs.
"""

import main_job
from harness import *

own_mounts()
with Lab() as lab:
    image, folder = lab.root / "disk.img", lab.home / "hosts" / "a-1"
    with image.open("wb") as file:
        file.truncate((1024 + main_job.DATA_MIB) * MIB)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    lab.mount(folder, "-o", "loop", image)
    folder.chmod(0o700)
    main_job.start(lab, replaceAfter="20s")
    assert os.path.ismount(folder)
    freeze = lambda how: "--control" in sys.argv or subprocess.run(["fsfreeze", how, folder], check=how == "--freeze")
    try:
        main_job.shrink(lab, lambda: freeze("--freeze"))
    finally:
        freeze("--unfreeze")
