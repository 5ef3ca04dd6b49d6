#!/usr/bin/env python3
"""On ZFS too, a volume must not be destroyed on the word of replicas that are damaged on their devices.

Two of three members keep their volumes in a pool. One value goes bad on the device, under the cache of ZFS, in the table of each.
The third member is replaced, and the proof should find the damage first. If it can't read the device, the removal must wait, and say why.

--control sets primarycache=metadata. Needs root and zfs-fuse, whose daemon must not be running.
"""

from harness import *

run = lambda *words: subprocess.run(list(map(str, words)), capture_output=True).returncode == 0
assert not run("zpool", "list"), "ZFS is in use on this machine"

with Lab() as lab:
    image, top, pool = lab.root / "disk.img", lab.root / "disk", f"ebb{os.getpid()}"
    with image.open("wb") as file:
        file.truncate(2048 * MIB)
    daemon = subprocess.Popen(["zfs-fuse", "--no-daemon", "--no-kstat-mount", "--max-arc-size", "2048"])
    try:
        assert lab.until(lambda: run("zpool", "list"), 10)
        cache = "metadata" if "--control" in sys.argv else "all"
        assert run("zpool", "create", "-o", "cachefile=none", "-O", f"primarycache={cache}", "-m", top, pool, image)
        for host in "a-1", "b-1":
            (top / host).mkdir(mode=0o700)
            lab.mount(lab.home / "hosts" / host / "volumes", "--bind", top / host)
        lab.ebb("up", "--hosts", "a=1,b=1,c=2")
        lab.create(members=3, coordinators=3, shards=12)
        lab.url = lab.json("endpoint", "db")["url"]
        keys = [f"{{one}}:{n}" for n in range(82 * 128)]
        for at in range(0, len(keys), 256):
            writes = [("SET", key, value_of(key, 8192)) for key in keys[at : at + 256]]
            Client(lab.url, 10).insist(writes, time.monotonic() + 30)
        unit = value_of(keys[20], 32)
        holders = lambda: {path.parent for path in top.glob("*/*/data/*.table") if unit in path.read_bytes()}
        assert lab.until(lambda: len(holders()) == 2, 40, 1), "no flush came"
        time.sleep(10)

        flipped = 0
        with image.open("r+b") as file:
            for start in range(0, 2048 * MIB, 8 * MIB):
                piece, at = os.pread(file.fileno(), 8 * MIB, start), -65536
                while (at := piece.find(unit[8:24], at + 65536)) >= 0:
                    flipped += os.pwrite(file.fileno(), bytes([piece[at] ^ 1]), start + at)
        assert flipped >= 2, "the value wasn't found on the device"

        leaver = next(name for name, member in lab.members().items() if member["zone"] == "c")
        lab.ebb("replace", "db", leaver)
        found = lambda: sum("found damage" in log.read_text() for log in lab.home.glob("hosts/[ab]-1/pods/db-*/log"))
        lab.until(lambda: found() == 2 or "destroyed" in lab.stages().get(leaver, []), 50, 1)
        lab.figure = f"{leaver} is {lab.stages()[leaver][-1]}, and {found()} of 2 bad copies were found"
        waits = cache == "all" and lab.stages()[leaver][-1] == "drained" and "ZFS" in lab.complaints()
        lab.expect(found() == 2 or waits, "both members find their damage before the leaver is destroyed")
    finally:
        lab.ebb("down", check=False)
        while lab.mounts:
            run("umount", lab.mounts.pop())
        run("zpool", "destroy", "-f", pool)
        daemon.terminate()
        daemon.wait()
