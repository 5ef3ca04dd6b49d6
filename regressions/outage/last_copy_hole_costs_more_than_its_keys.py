#!/usr/bin/env python3
"""A flipped bit in a shard's last copy must cost only the keys in its block. The shard must serve the others.

Ordinary small keys are written, one bit flips in a value on one replica, and the two other replicas come back empty.
The block also has the receipts of some slots, and those slots must still take writes to new keys.

--end flips the bit in the last KiB of the newest table instead, where no row is. --control flips no bit.
--beyond-parity also flips the bit that would repair it.
"""

from harness import *

with Lab() as lab:
    signal.alarm(240)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=20)
    lab.url = lab.json("endpoint", "db")["url"]

    def has(path, key):
        try:
            return value_of(key, 128) in path.read_bytes()
        except FileNotFoundError:
            return False

    def tables(key, name="*"):
        return [path for path in lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.table") if has(path, key)]

    def holders(key):
        return sorted({path.parent.parent.name.split(".")[0] for path in tables(key)})

    def write(keys):
        """Writes them, and then keys of other shards until those are in tables."""
        replies = Client(lab.url, 10).insist([("SET", key, value_of(key, 128)) for key in keys], time.monotonic() + 20)
        assert set(replies) == {"OK"}
        for _ in range(30):
            if lab.until(lambda: len(holders(keys[-1])) == 3, 1, 0.5):
                return
            for tag in range(60):
                if not low <= slot(str(tag)) <= high:
                    lab.fill(0.5, prefix=f"{{{tag}}}")
        raise RuntimeError("no flush came")

    low, high = next(it["slots"] for it in lab.json("shards", "db") if it["slots"][0] <= slot("one") <= it["slots"][1])
    keys = [key for number in range(60000) if low <= slot(key := f"key:{number}") <= high]
    write(keys[:-1])
    write(keys[-1:])
    victim = keys[-1] if "--end" in sys.argv else keys[0]
    last, *lost = holders(victim)
    lab.ebb("chaos", "down", last)
    for path in [] if "--control" in sys.argv else tables(victim, last):
        data = path.read_bytes()
        at = len(data) - 20 if "--end" in sys.argv else data.index(value_of(victim, 128)) + 10
        if "--beyond-parity" in sys.argv:
            spoil_table(path, at)
        else:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes([data[at] ^ 1]), at)
        lab.say(f"{last}: flipped a bit at {at} of {len(data)}")
    lab.ebb("chaos", "revive", last)
    lab.until(lambda: not lab.short_without([]), 5)
    lab.ebb("chaos", "wipe", *lost)
    time.sleep(10)

    client = Client(lab.url, 45)
    for _ in range(2):
        seen = client.insist([("GET", key) for key in keys], time.monotonic() + 4)
    bad = [key for key, got in zip(keys, seen) if got != value_of(key, 128)]
    lab.expect(len(bad) <= 40, f"at most one block's keys are unreadable: {len(bad)} of {len(keys)}")
    tags = list({slot(key): key for key in bad or [victim]}.values())[:20]
    replies = client.insist([("SET", f"{{{tag}}}new", "x") for tag in tags], time.monotonic() + 10)
    replies = dict(collections.Counter(reply[:110] for reply in replies))
    lab.figure = f"{len(bad)} of {len(keys)} keys unreadable; SET of new keys in {len(tags)} of their slots: {replies}"
    lab.expect(set(replies) == {"OK"}, "new keys can be written")
