#!/usr/bin/env python3
"""A volume must not be destroyed on the word of replicas that are damaged on their devices (docs/guarantees.md, 2).

Two of three members keep their volumes on a btrfs with compression. One value goes bad on the device, under the kernel's cache,
in the table of each. The third member is replaced. The proof should find the damage, and have it mended first. After a reboot
and the loss of the new member's disk, every key must still read back.

--journal uses ext4 with data=journal.
--control mounts the same file system with its defaults. Needs root and btrfs-progs.
"""

from harness import *

kind, option = ("ext4", "data=journal") if "--journal" in sys.argv else ("btrfs", "compress-force=zstd:1")
options = "loop" if "--control" in sys.argv else f"loop,{option}"

with Lab() as lab:
    image, top = lab.root / "disk.img", lab.root / "disk"
    with image.open("wb") as file:
        file.truncate(1536 * MIB)
    subprocess.run([f"mkfs.{kind}", "-q", image], check=True, capture_output=True)

    def attach():
        lab.mount(top, "-o", options, image)
        for host in "a-1", "b-1":
            (top / host).mkdir(exist_ok=True, mode=0o700)
            lab.mount(lab.home / "hosts" / host / "volumes", "--bind", top / host)

    attach()
    lab.ebb("up", "--hosts", "a=1,b=1,c=2")
    lab.create(members=3, coordinators=3, shards=12)
    lab.url = lab.json("endpoint", "db")["url"]
    # The file system can compress these, and a table, whose blocks have one value each, can't.
    keys, value = [f"{{one}}:{n}" for n in range(82 * 128)], lambda key: value_of(key, 4096) + value_of("shared", 4096)
    for at in range(0, len(keys), 256):
        Client(lab.url, 10).insist([("SET", key, value(key)) for key in keys[at : at + 256]], time.monotonic() + 30)
    victim = keys[20]
    unit = value_of(victim, 32)
    holders = lambda: {path.parent for path in top.glob("*/*/data/*.table") if unit in path.read_bytes()}
    assert lab.until(lambda: len(holders()) == 2, 40, 1), "no flush came"
    time.sleep(3)
    # This also empties the journal.
    for step in "--freeze", "--unfreeze":
        subprocess.run(["fsfreeze", step, top], check=True)

    flipped = 0
    with image.open("r+b") as file:
        for start in range(0, 1536 * MIB, 8 * MIB):
            piece, at = os.pread(file.fileno(), 8 * MIB, start), -65536
            while (at := piece.find(unit[8:24], at + 65536)) >= 0:
                flipped += os.pwrite(file.fileno(), bytes([piece[at] ^ 1]), start + at)
    assert flipped >= 2, "the value wasn't found on the device"

    in_zone_c = lambda: next(name for name, member in lab.members().items() if member["zone"] == "c")
    leaver = in_zone_c()
    lab.ebb("replace", "db", leaver)
    lab.converges(50, 3)
    found = sum("found damage" in log.read_text() for log in lab.home.glob("hosts/[ab]-1/pods/db-*/log"))
    stage = lab.stages()[leaver][-1]
    lab.expect(found == 2, f"both members found their damage before {leaver} was {stage} ({flipped} bits flipped)")

    lab.ebb("down")
    while lab.mounts:
        subprocess.run(["umount", lab.mounts.pop()], check=True)
    attach()
    lab.ebb("up")
    lab.ebb("wait", "db", "--timeout", "10s", check=False)
    lab.ebb("chaos", "wipe", in_zone_c())
    client = Client(lab.url, 6)
    client.insist([("GET", victim)], time.monotonic() + 20)
    got = client.call("GET", victim)
    lab.show()
    lab.expect(got == value(victim), "the key outlives a reboot and the loss of one disk")
    lab.figure = f"{kind} ({options}): {leaver} {stage}, {found} of 2 bad copies found; GET: {got[:90] if isinstance(got, Refusal) else 'a value'}"
