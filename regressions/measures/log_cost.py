#!/usr/bin/env python3
"""Counts what one member's device gets for each write, and what its restart reads. See journal/manifest-files.md.

Run it with `regressions/run`, which needs root. The member has an ext4 of its own on a loop device.
"""

from disks import *

with Lab() as lab:
    disk = FlakyDisk(lab, ["a-1"])
    device = disk.top.stat().st_dev
    counters = pathlib.Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=32)
    client = Client(lab.json("endpoint", "db")["url"], 10)

    def counts() -> list[int]:
        subprocess.run(["sync", "--file-system", disk.top], check=True)
        fields = list(map(int, counters.read_text().split()))
        return [fields[6] * 512, fields[4], fields[15]]

    for depth, rounds in (1, 3000), (15, 1500), (200, 1500):
        before = counts()
        for turn in range(rounds):
            keys = [f"{depth}:{turn}:{n}" for n in range(depth)]
            replies = client.insist([("SET", key, os.urandom(256)) for key in keys], time.monotonic() + 20)
            assert set(replies) == {"OK"}
        written, requests, flushes = ((now - then) / depth / rounds for now, then in zip(counts(), before))
        room = {
            kind: sum(file.stat().st_size for file in disk.top.glob(f"*/*/data/*.{kind}")) >> 10
            for kind in ("log", "mirror", "manifest")
        }
        lab.say(f"depth {depth}: {written:.0f} B, {requests:.4f} requests, {flushes:.4f} flushes a write; KiB: {room}")
        if depth == 15:
            name = next(name for name, member in lab.members().items() if member["host"] == "a-1")
            lab.ebb("chaos", "kill", name)
            assert lab.until(
                lambda name=name: lab.ebb("logs", name).stdout.count(" shards in ") > 1,
                30,
            )
            read = int(pathlib.Path(f"/proc/{lab.get('pods')[name]['pid']}/io").read_text().split()[1])
            lab.say(f"a restart then reads {read >> 10} KiB")
            lab.converges(30)
