#!/usr/bin/env python3
"""A volume must not be destroyed on the word of replicas that are damaged on their devices (docs/guarantees.md, 2).

 Two of three members keep their volumes on a disk with a read cache of its own: a loop device whose file is on a second
one. One value goes bad beneath that cache, in the table of each. The third member is replaced. After a reboot and the loss of the new
member's disk, every key must still read back. With --control the disk has no cache.
"""
# Expected to fail: the bug is open.

from harness import *

kind, options = "ext4", "no cache" if "--control" in sys.argv else "a cache"
run = lambda *words: subprocess.run(words, check=True, capture_output=True, text=True).stdout.strip()

with Lab() as lab:
    image, top, cache = lab.root / "disk.img", lab.root / "disk", lab.root / "cache"
    run("truncate", "-s", "1536M", image)
    run("mkfs.ext4", "-q", image)

    def attach():
        lab.mount(cache, "-o", "loop", image)
        if not (cache / "disk.img").exists():
            run("truncate", "-s", "1200M", cache / "disk.img")
            run("mkfs.ext4", "-q", cache / "disk.img")
        lab.mount(top, "-o", "loop", cache / "disk.img")
        device = run("findmnt", "-no", "SOURCE", top)
        run("losetup", f"--direct-io={'on' if '--control' in sys.argv else 'off'}", device)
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
        path = lab.mounts.pop()
        assert lab.until(lambda: not subprocess.run(["umount", path]).returncode, 10)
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
