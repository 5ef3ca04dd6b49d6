#!/usr/bin/env python3
"""When all of a shard's machines restart, only the outage and up to a minute before it don't count toward a key's life. While a shard
can't take writes, a read of a key that has expired waits like a write (docs/clients.md, Expiry).

Three zones lose power, two come back, and the third is forgotten. Keys of 10 s are read 80 s after the cluster has begun to serve reads again.
--control restarts only Ebb, so that the kernels keep their boot ids.
"""

import uuid

from harness import *
from outages import expect_wait

own_mounts()
CONTROL = "--control" in sys.argv
KEYS, BOOT_ID = [f"code:{n}" for n in range(30)], "/proc/sys/kernel/random/boot_id"


def each(command, *words, patience=0):
    return client.insist([(command, key, *words) for key in KEYS], time.monotonic() + patience)


with Lab() as lab:
    (boot := lab.root / "boot_id").write_text(f"{uuid.uuid4()}\n")
    subprocess.run(["mount", "--bind", boot, BOOT_ID], check=True)
    lab.mounts.append(BOOT_ID)
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=6, coordinators=5, coordinatorZones=3, shards=6)
    client = Client(lab.json("endpoint", "db")["url"], 5)
    assert set(each("SET", "secret", "EX", 10, patience=10)) == {"OK"}

    seats = collections.Counter(member["zone"] for member in lab.members().values() if member["coordinator"])
    lab.ebb("chaos", "down", "a", "b", "c")
    if not CONTROL:
        lab.ebb("chaos", "drop-marks", "a", "b", "c")
        boot.write_text(f"{uuid.uuid4()}\n")
    *back, dead = [zone for zone, _ in seats.most_common()]
    lab.ebb("chaos", "revive", *back)
    if not CONTROL:
        expect_wait(lab, f"{dead}-1", f"{dead}-2")
    assert lab.until(lambda: not lab.ebb("forget", f"{dead}-1", f"{dead}-2", check=False).returncode, 40, 1)
    assert set(client.insist([("EXISTS", f"{{{key}}}:none") for key in KEYS], time.monotonic() + 50)) == {0}
    lab.say("every shard serves reads again")

    time.sleep(80)
    values, lives = each("GET"), each("TTL")
    served = sum(value == b"secret" for value in values)
    lab.say(f"GET gives {set(values)}, and TTL {set(lives)}")
    lab.expect(not served, f"no key of 10 s is served after 80 s of service: {served} of {len(KEYS)} are")
    lab.figure = f"{served} of {len(KEYS)} keys of 10 s were served after 80 s"
