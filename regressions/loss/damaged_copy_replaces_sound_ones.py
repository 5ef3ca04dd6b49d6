#!/usr/bin/env python3
"""One flipped bit must not lose a key of which two sound copies are only away for a while.

Two of a shard's three replicas are down, with their disks whole. A bit flips on the third, and clients go on writing other
keys (300 MiB of overwrites, more than the held log). The two return. The key must be readable and the cluster must converge.

--control flips no bit. --few-writes writes 8 MiB.
"""

from harness import *

with Lab() as lab:
    signal.alarm(240)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=20)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(32, prefix="{one}")
    keys = list(lab.filled)
    victim, value = keys[0], value_of(keys[0], 8192)

    def has(path):
        try:
            return pages_of_table(path) and value in path.read_bytes()
        except FileNotFoundError:
            return False

    def get(key):
        client = Client(lab.url, 10)
        lab.until(lambda: not isinstance(client.call("GET", keys[1]), Refusal), 5)
        return client.call("GET", key)

    tables = lambda name="*": [path for path in lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.table") if has(path)]
    holders = lambda: sorted({path.parent.parent.name.split(".")[0] for path in tables()})
    assert lab.until(lambda: len(holders()) == 3, 70, 1), "no flush came"
    last, *away = holders()
    lab.ebb("chaos", "down", *away)
    for path in tables(last) if "--control" not in sys.argv else []:
        at = path.read_bytes().index(value) + 100
        spoil_table(path, at)
    get(victim)
    client, deadline, mib = Client(lab.url, 10), time.monotonic() + 30, 0
    while mib < (8 if "--few-writes" in sys.argv else 300) and time.monotonic() < deadline:
        mib += client.insist([("SET", f"{{one}}hot{n}", os.urandom(MIB)) for n in range(4)], deadline).count("OK")
    lab.say(f"wrote {mib} MiB; {away} return")
    lab.ebb("chaos", "revive", *away)
    if not lab.converges(45):
        done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
        lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
    seen = get(victim)
    lab.figure = (
        f"GET gives {'its value' if seen == value else repr(seen)}; members with the value in their data: {holders()}"
    )
    lab.expect(seen == value, "the key reads back")
