#!/usr/bin/env python3
"""Installing a newer package harms nothing on a disk that has less room than the program takes.

docs/deploy.md: "A newer package restarts nothing", and "machines may reboot at any time". docs/capacity.md: on a full disk reads and
deletions go on.

The home has a disk of its own with 15 MiB less room than that, and is run as in the package's unit. A client deletes keys. The program's file, on
another disk, is replaced by a rebuild, as dpkg would do. The machine then reboots.

--control leaves the file alone.
"""

import harness
from harness import *

own_mounts()


def install(suffix):
    with open(shutil.copy(EBB, lab.root / "ebb.dpkg-new"), "ab") as file:
        file.write(suffix)
    (lab.root / "ebb.dpkg-new").rename(lab.root / "ebb")


def processes():
    return subprocess.run(["pgrep", "-f", f"internal [a-z]* {lab.home}"], capture_output=True, text=True).stdout.split()


def delete_keys():
    client, keys = Client(lab.url, 10), list(lab.filled)
    for at in range(0, len(keys), 4):
        for reply in client.batch([("DEL", key) for key in keys[at : at + 4]]):
            if isinstance(reply, Refusal) and not reply.startswith("MOVED"):
                errors[reply[:17]] += 1
        time.sleep(0.005)


with Lab() as lab:
    signal.alarm(200)
    install(b"")
    harness.EBB, errors = str(lab.root / "ebb"), collections.Counter()
    lab.mount(lab.home, "-t", "tmpfs", "-o", "mode=700,size=2000m", "tmpfs")
    unit = [harness.EBB, "--home", lab.home, "up", "--foreground", "--hosts", "a=1,b=1,c=1"]
    lab.children.append(service := subprocess.Popen(unit, env=lab.env))
    assert lab.until(lambda: lab.ebb("get", "hosts", check=False).stdout.count("-1 ") == 3, 40)
    lab.create(members=3, coordinators=3, shards=4)
    lab.url = lab.json("endpoint", "db")["url"]
    assert lab.fill(4, size=128) == 0
    size = (shutil.disk_usage(lab.home).used + os.stat(EBB).st_size) // MIB - 15
    subprocess.run(["mount", "-o", f"remount,size={size}m", lab.home], check=True)
    time.sleep(5)

    threading.Thread(target=delete_keys, daemon=True).start()
    if "--control" not in sys.argv:
        install(b"\n")
    time.sleep(50)
    lab.show()
    free, refused = shutil.disk_usage(lab.home).free / MIB, dict(errors)
    lab.expect(not refused, f"deletions go on {refused or ''}".strip())
    service.kill()
    while pids := processes():
        subprocess.run(["kill", "-KILL", *pids], capture_output=True)
    done = lab.ebb("up", check=False)
    lab.expect(done.returncode == 0, f"the machine starts again {done.stderr[-200:]}".strip())
    lab.figure = (
        f"{free:.1f} MiB are free, {sum(refused.values())} deletions failed, and `ebb up` exits {done.returncode}"
    )
