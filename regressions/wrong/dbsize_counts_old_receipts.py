#!/usr/bin/env python3
"""`DBSIZE` must not count the keys in which the first release kept the `proxy` user's receipts, which `SCAN` hides.

The script writes such keys through release 0.4.0 (EBB_0_4_0), which still takes them. With --control it writes none.
"""

import harness
from harness import *

LANES = [*range(1, 51), 53, 90, 300]
KEYS = 300 if "--large" in sys.argv else 1


def connect():
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    link = Link((url.hostname, url.port), url.password, 10)
    link.call("AUTH", "proxy", url.password)
    return link


with Lab() as lab:
    harness.EBB = os.environ["EBB_0_4_0"]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    link, keys = connect(), [b"mine %d" % number for number in range(KEYS)]
    if "--control" not in sys.argv:
        # That release took the highest two-byte tag of the shard's first slot.
        tags = (number.to_bytes(2, "big") for number in range(1 << 16))
        tag = max(tag for tag in tags if b"}" not in tag and binascii.crc_hqx(tag, 0) % 16384 == 0)
        keys += [b"\0\xffebb-receipt\x01{" + tag + b"}" + lane.to_bytes(4, "big") for lane in LANES]
    lab.expect(all(link.call("SET", key, "v") == "OK" for key in keys), "the keys are written")
    lab.ebb("down")
    harness.EBB = EBB
    lab.ebb("up", "--convert")
    lab.converges(30)
    count = connect().call("DBSIZE")
    lab.expect(count == KEYS, "DBSIZE counts only the user's keys")
    lab.figure = f"DBSIZE is {count}"
