#!/usr/bin/env python3
# Expected to fail
"""In a full shard, reads and deletions go on (docs/capacity.md, Refused writes).

A client moves keys of 4 MB out of a full cluster, each with MULTI, PTTL, GETDEL, EXEC.
--control asks for PEXPIRETIME instead, whose answer doesn't change from one millisecond to the next.
"""

from harness import *

ASK = "PEXPIRETIME" if "--control" in sys.argv else "PTTL"

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1, volumeSize="64MiB")
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    link = Link((url.hostname, url.port), url.password, 60)
    assert link.call("AUTH", "proxy", url.password) == "OK"
    written = refused = 0
    while refused < 50:
        is_written = link.call("SET", f"key:{written}", os.urandom(4_000_000), "EX", 3600) == "OK"
        written, refused = written + is_written, 0 if is_written else refused + 1
        time.sleep(0.03)
    lab.say(f"full after {written} keys")

    moved = 0
    for key in ["key:0", "key:1"]:
        began = time.monotonic()
        link.send([("MULTI",), (ASK, key), ("GETDEL", key), ("EXEC",)])
        reply = [link.read() for _ in range(4)][-1]
        lab.say(f"after {time.monotonic() - began:.1f} s: {reply if isinstance(reply, Refusal) else 'its value'}")
        moved += isinstance(reply, list) and len(reply[1]) == 4_000_000 and link.call("EXISTS", key) == 0
    lab.figure = f"{moved} of 2 keys were taken out"
    lab.expect(moved == 2, "the deletions go on")
