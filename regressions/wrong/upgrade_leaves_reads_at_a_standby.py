#!/usr/bin/env python3
"""After an upgrade, no standby serves a client's reads, which could pass its unawaited writes (docs/guarantees.md).

Release 0.4.0 showed clients a standby to read from, and kept no note of `READONLY`. Such a connection outlives any upgrade.
To later releases it is one that only reads, at a gateway that isn't its own, so this script makes those. A client that writes
there has merely stayed at a former gateway, and must still be served. With --control the readers connect to their own gateway.
"""

from harness import *
from streams import Streams

LIBRARIES = ["node-redis", "ioredis", "redis-py"]


def connect(host, library, *command):
    link = Link(("127.0.0.1", streams.ports[host]), Client(streams.url).password, 30)
    link.call("CLIENT", "SETINFO", "LIB-NAME", library)
    assert not isinstance(link.call(*command), Refusal)
    return link


with Lab() as lab:
    signal.alarm(240)
    program = shutil.copy(EBB, lab.root / "ebb")
    with open(program, "ab") as file:
        file.write(b"\0")
    streams, is_control = Streams(lab), "--control" in sys.argv
    readers = {name: connect(streams.host if is_control else streams.standby, name, "GET", "key") for name in LIBRARIES}
    writer = connect(streams.standby, "node-redis", "SET", "other", "value")
    lab.ebb("upgrade", "--to", program)
    lab.ebb("wait", "--all", "--timeout", "90s")
    replies = {name: link.call("GET", "key") for name, link in readers.items()}
    lab.figure = f"after the upgrade, the readers got {replies}"
    lab.expect(all(str(it).startswith("MOVED") != is_control for it in replies.values()), "no standby serves a read")
    lab.expect(writer.call("GET", "other") == b"value", "a client that writes stays where it is")
