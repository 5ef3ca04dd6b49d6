#!/usr/bin/env python3
"""A bit flips in one member's memory, so its replica differs under sound checksums. `ebb compare` must name it.

Before that, it must find nothing under writes, expiry, a split and a deletion of every pod. Afterwards no volume may be
destroyed until the member is replaced and the replicas agree again. With --control no bit flips.
"""

import re

from harness import *

control = "--control" in sys.argv
VALUE = b"balance of account 7: 1000"


def flip(pid):
    os.kill(pid, signal.SIGSTOP)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for line in pathlib.Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, rights, *_, inode = line.split()[:5]
            start, end = (int(it, 16) for it in span.split("-"))
            for at in range(start, end if (rights, inode) == ("rw-p", "0") else start, 1 << 24):
                chunk = os.pread(memory.fileno(), min(end - at, (1 << 24) + len(VALUE)), at)
                for found in re.finditer(VALUE, chunk):
                    os.pwrite(memory.fileno(), b"9", at + found.end() - 4)
    os.kill(pid, signal.SIGCONT)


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
    (shard,) = (it for it in lab.json("shards", "db") if it["slots"][0] <= slot("balance") <= it["slots"][1])
    odd = next(it["member"] for it in shard["replicas"] if it["member"] != shard["primary"])
    if not control:
        flip(lab.get("pods")[odd]["pid"])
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
