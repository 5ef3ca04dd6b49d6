#!/usr/bin/env python3
"""A volume must not be destroyed on the word of a replica whose log is damaged (docs/guarantees.md, 2).

Another program's file leaves a member's disk with 120 MiB free as a segment of its log begins, so that gets no mirror. The file is deleted. The last
16 KiB of that segment, which is full by now, then read as zeros. Another member is replaced. The proof should find the damage and have it put right
first. After that the cluster must outlive the loss of any two zones' disks.

--control leaves the disk roomy, with the same damage.
"""

import re

from harness import *

with Lab() as lab:
    with (image := lab.root / "disk.img").open("wb") as file:
        file.truncate(2048 * MIB)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    lab.mount(top := lab.home / "hosts" / "a-1" / "volumes", "-o", "loop", image)
    top.chmod(0o700)
    lab.ebb("up", "--hosts", "a=1,b=1,c=2")
    lab.create(members=3, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    in_zone = lambda zone: next(name for name, it in lab.members().items() if it["zone"] == zone)
    last, leaver, segments = in_zone("a"), in_zone("c"), lambda: sorted(top.glob("*/data/*.log"))

    def roll(is_short=False):
        """Writes until a segment begins. A disk that stayed short would soon have writes refused."""
        newest = segments()[-1]
        while segments()[-1] == newest:
            with (top / "other").open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(top).free - 120 * MIB if is_short else 1)
            refused = lab.fill(0.25, prefix=f"lot{time.monotonic_ns()}", patience=0.2)
            (top / "other").unlink()
            time.sleep(2 if refused else 0.02)
        return segments()[-1]

    def trickle(client=Client(lab.url)):
        while True:
            client.call("SET", "trickle", "x")
            time.sleep(0.5)

    threading.Thread(target=trickle, daemon=True).start()
    while not list(top.glob("*/data/*.table")):
        roll()
    for _ in range(1 if "--control" in sys.argv else 4):
        if not (segment := roll(is_short="--control" not in sys.argv)).with_suffix(".mirror").exists():
            break
    roll()
    lab.say(f"{segment.name} has a mirror: {segment.with_suffix('.mirror').exists()}")
    data = segment.read_bytes()
    headers = [
        (int.from_bytes(data[it.start() + 8 : it.start() + 16], "little"), it.start())
        for it in re.finditer(b"\xebBL\x02", data)
    ]
    end = max(headers)[1] // 4096 * 4096 + 4096
    with segment.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(16384), end - 16384)

    lab.ebb("replace", "db", leaver)
    lab.converges(30, 3)
    stage, found = lab.stages()[leaver][-1], "the log is damaged" in lab.ebb("logs", last).stdout
    others, volumes = [in_zone("b"), in_zone("c")], lab.get("volumes")
    lab.ebb("chaos", "down", last, *others)
    for name in others:
        shutil.rmtree(pathlib.Path(volumes[name]["path"], "data"))
    lab.ebb("chaos", "revive", last, *others)
    if lab.ebb("wait", "db", "--timeout", "20s", check=False).returncode:
        done = lab.recovery(check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.ebb("wait", "db", "--timeout", "15s", check=False)
    keys, client, seen = list(lab.filled), Client(lab.url, 6), []
    for at in range(0, len(keys), 500):
        seen += client.insist([("GET", key) for key in keys[at : at + 500]], time.monotonic() + 2)
    verdict = lambda key, got: "sound" if got == value_of(key, 8192) else "gone" if got is None else str(got)[:50]
    seen = dict(collections.Counter(map(verdict, keys, seen)))
    lab.figure = (
        f"{leaver} was {stage} with the damage {'found' if found else 'not found'}; of {len(keys)} keys: {seen}"
    )
    lab.expect(set(seen) == {"sound"}, "every acknowledged key outlives the loss of two zones' disks")
