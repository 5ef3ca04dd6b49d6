#!/usr/bin/env python3
"""A bit flips in a primary's memory, and it must start again from its log before any client reads that. Then a follower's
value changes under sound checksums, as a bug might change it, and `ebb compare` must name that replica.

Before that, it must find nothing under writes, expiry, a split and a deletion of every pod. Afterwards no volume may be
destroyed until the member is replaced and the replicas agree again. With --control nothing changes.
"""

from harness import *
from odd import flip_in_memory, make_odd

control = "--control" in sys.argv
VALUE = b"balance of account 7: 1000"


def mismatches():
    done = lab.ebb("compare", "db", "-o", "json", check=False)
    found = json.loads(done.stdout)["mismatches"]
    assert done.returncode == bool(found)
    return [it["members"] for it in found]


with Lab() as lab:
    lab.start(members=6, shards=8, mib=4)
    client = Client(lab.json("endpoint", "db")["url"])
    client.insist([("SET", f"brief{n}", "x" * 200, "PX", 1 + n) for n in range(4000)], time.monotonic() + 30)
    lab.expect(not mismatches(), "replicas agree while keys are written and expire")
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=6, shards=16))
    threading.Timer(0.5, lab.ebb, ["delete", "pods", "--all"]).start()
    lab.expect(not mismatches(), "and through a split and a deletion of every pod")
    time.sleep(1)
    lab.ebb("wait", "db")

    client.insist([("SET", "balance", VALUE), ("SET", "{balance}next", "x" * 20000)], time.monotonic() + 30)
    lab.expect(not mismatches(), "and after them")
    holds = lambda shard: shard["slots"][0] <= slot("balance") <= shard["slots"][1]
    primary = next(filter(holds, lab.json("shards", "db")))["primary"]
    pid = lab.get("pods")[primary]["pid"]
    if not control:
        flip_in_memory(lab, primary, VALUE)
    lab.expect(client.insist([("GET", "balance")], time.monotonic() + 30) == [VALUE], "no client reads a flipped bit")
    # The lead may have moved, and then the comparison is the first to use the row.
    lab.expect(not mismatches(), "no replica keeps it")
    lab.expect(control or lab.get("pods")[primary]["pid"] != pid, "the member has started again")
    lab.ebb("wait", "db")

    client.insist([("SET", "balance", VALUE)], time.monotonic() + 30)
    lab.expect(not mismatches(), "replicas agree on a new write")
    shard = next(filter(holds, lab.json("shards", "db")))
    odd = next(it["member"] for it in shard["replicas"] if it["member"] != shard["primary"])
    if not control:
        make_odd(lab, odd, VALUE)
    lab.expect(mismatches() == ([] if control else [[odd]]), "the comparison names the odd replica")
    lab.ebb("delete", "pods", "--all")
    lab.ebb("replace", "db", odd)
    if not control:
        lab.expect(lab.until(lambda: "drained" in lab.stages()[odd], 40), "it drains")
        lab.expect(not lab.until(lambda: "verified" in lab.stages()[odd], 5), "but its volume stays")
        status = lab.status()
        lab.expect(status["safety"] == "atRisk" and "differ" in str(status["blockers"]), "and status says why")
    lab.expect(not mismatches(), "its replacement was copied from a sound replica")
    lab.ebb("wait", "db")
    lab.figure = f"{odd} is {lab.stages()[odd][-1]}"
