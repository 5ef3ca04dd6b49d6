#!/usr/bin/env python3
"""No original may be taken for a copy, on any usual file system.

On each, a cluster under load loses power. It comes back on a device with another number, and is then renamed, has its files' owners
and times set, and is hard-linked by a backup. `ebb up` must never refuse, no member may take a new disk id, and every write must
read back. With `--control` only ext4 is tried.
"""

from backups import *

KINDS = {
    "ext4": ["mkfs.ext4"],
    "ext4 without times of birth": ["mkfs.ext4", "-I", "128"],
    "xfs": ["mkfs.xfs"],
    "btrfs": ["mkfs.btrfs"],
    "tmpfs": None,
    "overlay": ["mkfs.ext4"],
    "overlay of two file systems": ["mkfs.xfs"],
}


def mount_top():
    if "overlay" in kind:
        lower = lab.root / "lower" if "two" in kind else base / "lower"
        for folder in lower, base / "upper", base / "work":
            folder.mkdir(exist_ok=True)
        lab.mount(
            top, "-t", "overlay", "-o", f"lowerdir={lower},upperdir={base}/upper,workdir={base}/work,xino=off", "x"
        )
    else:
        lab.mount(top, "--bind", base)


def reboot():
    lab.ebb("down")
    drop_marks(lab.root)
    assert lab.until(lambda: not subprocess.run(["umount", "--quiet", top]).returncode, 15)
    lab.mounts.remove(top)
    if disk:
        disk.detach()
        # These take the numbers of the devices that were just given up.
        spare = Image(lab, lab.root / "spare")
        lab.mount(lab.root / "spare-tmpfs", "-t", "tmpfs", "tmpfs")
        disk.attach()
        spare.detach()
        spare.file.unlink()
    mount_top()


own_mounts()
with Lab() as lab:
    for number, (kind, mkfs) in enumerate(list(KINDS.items())[: 1 if "--control" in sys.argv else None]):
        base, top = lab.root / f"base-{number}", lab.root / f"top-{number}"
        disk = Image(lab, base, mkfs) if mkfs else lab.mount(base, "-t", "tmpfs", "tmpfs")
        mount_top()
        lab.home = top / "home"
        lab.homes += [lab.home, top / "moved"]
        lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--controllers", "3")
        lab.create(members=3, coordinators=3, shards=4)
        writer, device = Writer(lab.json("endpoint", "db")["url"], "w"), lab.home.stat().st_dev
        time.sleep(random.uniform(1, 2))
        if disk:
            disk.cut_power()
        writer.stop.set()
        reboot()
        lab.say(f"{kind}: device {device} is now {lab.home.stat().st_dev}")
        lab.ebb("up")
        lab.converges(20)
        lab.ebb("down")
        harmless = "mv home moved; chown -R 0:0 moved; find moved -exec touch -h {} +; cp -al moved backup"
        subprocess.run(["sh", "-ec", harmless], cwd=top, check=True)
        lab.home = top / "moved"
        for _ in range(2):
            reboot()
            lab.ebb("up")
            lab.converges(20)
        writer.join()
        keys, client = list(writer.acked), Client(lab.json("endpoint", "db")["url"])
        seen = client.insist([("GET", key) for key in keys], time.monotonic() + 10)
        lab.expect(keys and all(map(writer.allows, keys, seen)), f"{kind}: all {len(keys)} keys read back")
        lab.ebb("down")
        logs = [*lab.home.glob("hosts/*/pods/*/log"), *lab.home.rglob("orchestrator.log")]
        alarms = [it for log in logs for it in log.read_text().splitlines() if "a new id" in it or "is a copy" in it]
        lab.expect(not alarms and not list(lab.home.rglob("log.damaged")), f"{kind}: there is no alarm {alarms or ''}")
        subprocess.run(["umount", lab.mounts.pop()], check=True)
        if disk:
            disk.detach()
            disk.file.unlink()
    lab.figure = f"{number + 1} file systems were tried"
