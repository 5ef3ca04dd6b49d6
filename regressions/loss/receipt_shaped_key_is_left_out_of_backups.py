#!/usr/bin/env python3
# Expected to fail
"""A client writes a key in the form of the first release's receipts, to a cluster that this release created.

It must be refused, or else be restored. With `--control` the key has one more byte.
"""

from harness import *

KEY = b"\0\xffebb-receipt\x01{orders}1234" + b"5" * ("--control" in sys.argv)


def call(cluster, *command):
    client = Client(lab.json("endpoint", cluster)["url"], 20)
    client.link(client.seed).call("AUTH", "proxy", client.password)
    return client.link(client.seed).call(*command)


with Lab() as lab:
    place = f"file://{lab.root}/backups"
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    reply = call("db", "SET", KEY, "paid")
    lab.ebb("backup", "create", "db", "--to", place)
    lab.ebb("restore", "new", "--from", place)
    lab.ebb("wait", "new", "--timeout", "30s")
    seen = call("new", "GET", KEY)
    lab.expect(reply != "OK" or seen == b"paid", "an acknowledged key is restored")
    lab.figure = f"SET gave {reply}, and the restore has {seen}"
