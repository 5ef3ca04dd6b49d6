#!/usr/bin/env python3
"""A client writes a key in the form of the first release's receipts, to a cluster that this release created.

It must be refused, or else be restored. With `--control` the key has one more byte.
"""

from harness import *

# That release used the highest two-byte tag of a slot.
KEYS = [b"\0\xffebb-receipt\x01{%b}1234" % tag + b"5" * ("--control" in sys.argv) for tag in (b"orders", b"\xff\xff")]


def call(cluster, *command):
    client = Client(lab.json("endpoint", cluster)["url"], 20)
    client.link(client.seed).call("AUTH", "proxy", client.password)
    return client.link(client.seed).call(*command)


with Lab() as lab:
    place = f"file://{lab.root}/backups"
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    replies = [call("db", "SET", key, "paid") for key in KEYS]
    lab.ebb("backup", "create", "db", "--to", place)
    lab.ebb("restore", "new", "--from", place)
    lab.ebb("wait", "new", "--timeout", "30s")
    seen = [call("new", "GET", key) for key in KEYS]
    for reply, value in zip(replies, seen):
        lab.expect(reply != "OK" or value == b"paid", "an acknowledged key is restored")
    lab.figure = f"SET gave {replies}, and the restore has {seen}"
