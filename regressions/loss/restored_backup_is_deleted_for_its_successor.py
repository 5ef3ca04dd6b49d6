#!/usr/bin/env python3
"""A cluster is destroyed by mistake and its spec is applied again, which gives an empty one. Ebb is stopped, and its home is put back
from a file-level backup, over the files that are there.

Nobody has asked for a deletion since, so the restored volumes must stay. With `--control` the spec isn't applied again.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=2, members=5)
    for writer in lab.writers:
        writer.stop.set()
    time.sleep(0.5)
    folders = [pathlib.Path(volume["path"]) for volume in lab.get("volumes").values()]
    lab.ebb("down")
    shutil.copytree(lab.home, lab.root / "backup", symlinks=True)
    lab.ebb("up")
    lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
    lab.until(lambda: not any(folder.exists() for folder in folders), 10)
    if not control:
        lab.create(members=5)
    time.sleep(1)
    lab.ebb("down")
    subprocess.run(["cp", "-a", "--remove-destination", f"{lab.root}/backup/.", lab.home], check=True)
    lab.ebb("up", "--from-copy")
    time.sleep(4)
    left = sum(folder.exists() for folder in folders)
    lab.expect(left == 5, f"{left} of 5 restored volumes are still there")
    lab.say("\n".join(line for line in lab.ebb("events").stdout.splitlines() if "Superseded" in line))
    if lab.ebb("wait", "db", "--timeout", "8s", check=False).returncode:
        lab.ebb("recover", "db", "--accept-data-loss", "db")
    lab.figure = f"{5 - left} of 5 restored volumes were deleted"
