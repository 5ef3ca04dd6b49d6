#!/usr/bin/env python3
"""A host's whole folder is mounted late, while its member refills an empty volume in the bare mount point. The thread that
notices a mount is held up, as on a busy machine.

That member must change nothing on the real volume. With `--control` it is stopped before the mount.
"""

from harness import *

own_mounts()
with Lab() as lab:
    host, disk = lab.home / "hosts/a-1", lab.root / "disk"
    files = lambda: {it: it.stat().st_mtime_ns for it in disk.glob("volumes/*/*/*")}
    lab.home.mkdir(mode=0o700)
    lab.mount(disk, "-t", "tmpfs", "-o", "mode=700", "tmpfs")
    lab.mount(host, "--bind", disk)
    lab.start("--hosts", "a=1,b=1,c=1", mib=100, members=3, coordinators=3, shards=64)
    lab.ebb("down")
    subprocess.run(["umount", lab.mounts.pop()], check=True)
    before = files()
    # This keeps the agent from starting another member on the real volume.
    (held := disk / "pods/db-1/held-down").touch()
    lab.ebb("up")
    pid = lab.until(lambda: lab.get("pods")["db-1"]["pid"], 10, 0.01)
    names = lambda: pathlib.Path(f"/proc/{pid}/task").glob("*/comm")
    thread = lab.until(lambda: next((it.parent.name for it in names() if "ebb-volume" in it.read_text()), 0), 10, 0.01)
    trace = ["strace", "-qo", "/dev/null", "-p", thread, "-e", "inject=/poll:delay_exit=3s"]
    lab.children.append(subprocess.Popen(trace))
    assert lab.until(lambda: list(host.glob("volumes/*/data/*.table")), 30, 0.002)
    if "--control" in sys.argv:
        lab.ebb("down")
    lab.mount(host, "--bind", disk)
    time.sleep(4)
    after = files()
    changed = [it.name for it in before | after if before.get(it) != after.get(it)]
    lab.expect(not changed, f"the real volume is untouched {changed[:5] or ''}")
    held.unlink()
    lab.ebb("up")
    lab.converges(40)
    lab.figure = f"{len(changed)} files were changed"
