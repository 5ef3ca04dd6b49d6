#!/usr/bin/env python3
"""One flipped bit must not lose a key of which two sound copies are only away for a while.

Two of a shard's replicas are down, with their disks whole. A bit flips on the third, and clients write a little. The two stay
away past `replaceAfter`, so a member that wasn't a stand-in at first gets the damaged copy. The third replica is then down for
8 s. All three return. The key must be readable and the cluster must converge.

--control leaves the third replica up. --wipe brings it back on an empty disk. --many-writes writes 300 MiB, not 8.
"""

from harness import *

with Lab() as lab:
    signal.alarm(200)
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=7, shards=28, replaceAfter="15s")
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(32, prefix="{one}")
    keys = list(lab.filled)
    victim, value = keys[0], value_of(keys[0], 8192)

    def has(path):
        try:
            return value in path.read_bytes()
        except FileNotFoundError:
            return False

    def get(key):
        client = Client(lab.url, 10)
        lab.until(lambda: not isinstance(client.call("GET", keys[1]), Refusal), 5)
        return client.call("GET", key)

    def show():
        row = next(it for it in lab.json("shards", "db") if it["slots"][0] <= slot(victim) <= it["slots"][1])
        lab.say(
            f"epoch {row['epoch']}, primary {row['primary']}: {[(it['member'], it['full']) for it in row['replicas']]}"
        )

    tables = lambda name="db-*": [path for path in lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.table") if has(path)]
    holders = lambda: sorted({path.parent.parent.name.split(".")[0] for path in tables()})
    assert lab.until(lambda: len(holders()) == 3, 70, 1), "no flush came"
    last, *away = holders()
    lab.ebb("chaos", "down", *away)
    for path in tables(last):
        at = path.read_bytes().index(value) + 100
        spoil_table(path, at)
    get(victim)
    show()
    client, deadline, mib = Client(lab.url, 10), time.monotonic() + 30, 0
    while mib < (300 if "--many-writes" in sys.argv else 8) and time.monotonic() < deadline:
        mib += client.insist([("SET", f"{{one}}hot{n}", os.urandom(MIB)) for n in range(4)], deadline).count("OK")
    time.sleep(35)
    show()
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", last)
        lab.ebb("chaos", "wipe", last) if "--wipe" in sys.argv else time.sleep(8)
        lab.ebb("chaos", "revive", last)
    time.sleep(8)
    show()
    lab.ebb("chaos", "revive", *away)
    if not lab.converges(25):
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
        lab.ebb("delete", "pods", "--all")
        time.sleep(3)
        lab.converges(12)
    show()
    seen = get(victim)
    lab.figure = (
        f"GET gives {'its value' if seen == value else repr(seen)}; members with the value in their data: {holders()}"
    )
    lab.expect(seen == value, "the key reads back")
