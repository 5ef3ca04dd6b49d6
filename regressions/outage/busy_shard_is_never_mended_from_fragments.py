#!/usr/bin/env python3
"""A bad block must be mended from holders whose logs are damaged, though the shard goes on taking writes.

300 keys are written and a replica is replaced, so the new one has them in a table and the two others in their logs. The cluster is
stopped. A bit flips in that table, and in the log and mirror of each other replica, at different keys. Every key is sound on two
disks. A client writes 50 times a second to another key, and the block must become readable.

--control has no such client.
"""

from harness import *


def flip(path, key):
    if (at := path.read_bytes().find(value_of(key, 128))) >= 0 and path.suffix == ".table":
        spoil_table(path, at)
    elif at >= 0:
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([value_of(key, 128)[0] ^ 1]), at)
    return at >= 0


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    keys, client = [f"key:{n}" for n in range(300)], Client(lab.url)
    for key in keys:
        assert client.insist([("SET", key, value_of(key, 128))], time.monotonic() + 20) == ["OK"]
    holders = lambda: [replica["member"] for replica in lab.json("shards", "db")[0]["replicas"]]
    before = holders()
    lab.ebb("replace", "db", before[-1])
    lab.ebb("wait", "db", "--timeout", "40s")
    (new,), old = set(holders()) - set(before), sorted(set(holders()) & set(before))
    folders = {name: pathlib.Path(volume["path"]) / "data" for name, volume in lab.get("volumes").items()}
    lab.ebb("down")
    assert sum(flip(path, keys[250]) for path in folders[new].glob("*.table"))
    for name, key in zip(old, [keys[50], keys[150]]):
        assert not list(folders[name].glob("*.table")), "it has flushed"
        assert sum(flip(path, key) for path in [*folders[name].glob("*.log"), *folders[name].glob("*.mirror")])
    lab.ebb("up")

    stop, replies = threading.Event(), collections.Counter()

    def write():
        client = Client(lab.url)
        while not stop.wait(0.02):
            replies[client.call("SET", "other", "x")[:20]] += 1

    def read(seconds):
        seen = Client(lab.url, 5).insist([("GET", key) for key in keys], time.monotonic() + seconds)
        kind = lambda key, got: "sound" if got == value_of(key, 128) else "gone" if got is None else str(got)[:40]
        return dict(collections.Counter(map(kind, keys, seen)))

    if "--control" not in sys.argv:
        threading.Thread(target=write, daemon=True).start()
    seen = read(35)
    lab.figure = f"of {len(keys)} acknowledged keys: {seen}"
    if not lab.expect(set(seen) == {"sound"}, "every key reads back"):
        lab.say(dict(replies))
        lab.show()
        lab.say(lab.ebb("shards", "db").stdout)
        shown = lab.ebb("recover", "db", "--dry-run", check=False)
        lab.say(shown.stdout + shown.stderr)
        stop.set()
        lab.figure += f", and once the writes stop: {read(15)}"
    else:
        lab.say(dict(replies))
        lab.converges(20)
