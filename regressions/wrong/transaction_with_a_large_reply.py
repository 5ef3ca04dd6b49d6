#!/usr/bin/env python3
"""A transaction is atomic, and one whose reply has over 64 MiB of values "gets an error and changes nothing"
(docs/clients.md). Nine values of 8 MiB are taken with GETDEL in one transaction, which also marks the job as done.
All of it must happen, or none. With --control there are eight values.
"""

from harness import *

COUNT = 8 if "--control" in sys.argv else 9
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    link = Link((url.hostname, url.port), url.password, 60)
    link.call("AUTH", "proxy", url.password)
    keys = [f"{{job}}:part:{n}" for n in range(COUNT)]
    for key in keys:
        assert link.call("SET", key, b"v" * (8 * MIB)) == "OK"
    commands = [("MULTI",), *[("GETDEL", key) for key in keys], ("SET", "{job}:done", "yes"), ("EXEC",)]
    link.send(commands)
    reply = [link.read() for _ in commands][-1]
    lab.say(f"EXEC: {[len(it) if isinstance(it, bytes) else it for it in reply] if isinstance(reply, list) else reply}")
    left, done = link.call("EXISTS", *keys), link.call("GET", "{job}:done")
    lab.figure = f"{COUNT - left} of {COUNT} values were deleted, and the job's mark is {done}"
    lab.expect((left, done) in [(0, b"yes"), (COUNT, None)], "all of the transaction happened, or none of it")
