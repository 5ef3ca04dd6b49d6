#!/usr/bin/env python3
"""One bad sector in a log must stop no member (CHANGELOG, Outages), and its mirror must repair it (docs/internals/storage.md).

A member keeps its volume on a btrfs with `compress=zstd:1`. While it is stopped, one bit flips on the device, in its log. The two other members lose
their data. The member must start, and every key must read back.

--all flips one bit in each member's log, and loses no disk.
--control mounts the same file system without compression. Needs root and btrfs-progs.
"""

import re

from harness import *
from sectors import run

hosts = ["a-1", "b-1", "c-1"] if "--all" in sys.argv else ["a-1"]
with Lab() as lab:
    image, top = lab.root / "disk.img", lab.root / "volumes"
    with image.open("wb") as file:
        file.truncate(3072 * MIB)
    run("mkfs.btrfs", "-q", image)

    def attach():
        lab.mount(top, "-o", "loop" if "--control" in sys.argv else "loop,compress=zstd:1", image)
        for host in hosts:
            (top / host).mkdir(exist_ok=True, mode=0o700)
            lab.mount(lab.home / "hosts" / host / "volumes", "--bind", top / host)

    def on_the_device(path, offset):
        """Where the extent with this byte begins."""
        extents = re.findall(r"\d+: +(\d+)\.\. *(\d+): +(\d+)\.\.", run("filefrag", "-v", "-b1", path))
        address = next(int(start) for first, last, start in extents if int(first) <= offset <= int(last))
        tree = run("btrfs", "inspect-internal", "dump-tree", "-t", "chunk", image)
        chunks = re.findall(
            r"CHUNK_ITEM (\d+)\) itemoff.*?length (\d+).*?stripe 0 devid 1 offset (\d+)", tree, re.DOTALL
        )
        return next(int(at) + address - int(it) for it, size, at in chunks if 0 <= address - int(it) < int(size))

    attach()
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=6)
    lab.url = lab.json("endpoint", "db")["url"]
    keys, value = [f"key:{n}" for n in range(20)], lambda key: value_of(key, 100_000).hex().encode()
    for key in keys:
        assert Client(lab.url).insist([("SET", key, value(key))], time.monotonic() + 10) == ["OK"]
    lab.ebb("down")
    run("sync", "--file-system", top)
    places = [on_the_device(next(top.glob(f"{host}/*/data/*.log")), MIB * (1 + n)) for n, host in enumerate(hosts)]
    for folder in [] if "--all" in sys.argv else list(lab.home.glob("hosts/[bc]-1/volumes/*/data")):
        shutil.rmtree(folder)
    while lab.mounts:
        run("umount", lab.mounts.pop())
    with image.open("r+b") as file:
        for at in places:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at + 10)[0] ^ 1]), at + 10)
    attach()
    lab.ebb("up")
    stopped = []
    if lab.ebb("wait", "db", "--timeout", "30s", check=False).returncode:
        lab.show()
        stopped = [name for name in lab.members() if "Input/output error" in lab.ebb("logs", name).stdout]
        done = lab.recovery(give_up=stopped, switched_off=True, check=False)
        lab.say(f"ebb recover, giving up {stopped}: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.ebb("wait", "db", "--timeout", "10s", check=False)
    seen = Client(lab.url, 6).insist([("GET", key) for key in keys], time.monotonic() + 5)
    verdict = lambda key, got: "sound" if got == value(key) else "gone" if got is None else str(got)[:50]
    seen = dict(collections.Counter(map(verdict, keys, seen)))
    lab.figure = f"{len(places)} bits flipped; members that can't start: {stopped}; of {len(keys)} keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
