#!/usr/bin/env python3
"""A backup to a store that is sound, but behind a slow link, ends in about the time that its bytes take.

Six members have 48 MiB, and share an uplink of 10 Mbit/s to the store, which needs 41 s for that. The script waits for
three times as long. With --control, the link has 30 Mbit/s. Needs `tc`, and the network of its own that regressions/run gives.
"""

import re

from harness import *
from s3 import S3

MBIT = 30 if "--control" in sys.argv else 10


def tc(words):
    return subprocess.run(["tc", *words.split()], check=True, capture_output=True, text=True).stdout


with Lab() as lab:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000"], check=True)
    store, spec = S3(lab), {"members": 6, "coordinators": 3, "shards": 6}
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(**spec)
    lab.url = lab.json("endpoint", "db")["url"]
    assert not lab.fill(48)

    tc("qdisc add dev lo root handle 1: htb")
    tc(f"class add dev lo parent 1: classid 1:1 htb rate {MBIT}mbit")
    tc(f"filter add dev lo parent 1: protocol ip u32 match ip dport {store.ports['s3.port']} 0xffff flowid 1:1")
    began = time.monotonic()
    lab.create(**spec, backup={"to": "s3://backups/db"})
    is_done = lab.until(lambda: (lab.status()["backup"] or {}).get("latest"), 143 - (began - lab.began), 1)
    took, sent = time.monotonic() - began, int(re.search(r"Sent (\d+)", tc("-s class show dev lo"))[1])
    tc("qdisc del dev lo root")
    lab.say(lab.status()["backup"])
    lab.figure = (
        f"{'a' if is_done else 'no'} backup of 48 MiB after {took:.0f} s, in which {sent / MIB:.0f} MiB were sent"
    )
    lab.expect(is_done, "the backup can be restored")
