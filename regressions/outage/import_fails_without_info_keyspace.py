#!/usr/bin/env python3
"""`ebb import` exits 1 only "on short input or skipped keys" (docs/backups.md). A warning that can't be looked up is no failure.

The source's user may read, and may run `INFO cluster`, which is all that 0.6.0 needed. --control lets it run any `INFO`.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=4)
    server = ["valkey-server", "--port", "6390", "--requirepass", "p", "--save", "", "--dir", lab.root]
    lab.children.append(subprocess.Popen(server, stdout=subprocess.DEVNULL))
    time.sleep(2)
    source, info = Link(("127.0.0.1", 6390), "p", 10), "+info" if "--control" in sys.argv else "+info|cluster"
    assert source.call("SET", "key", "value") == "OK"
    assert source.call("ACL", "SETUSER", "reader", "on", ">q", "~*", "+@read", "+@connection", info) == "OK"
    done = lab.ebb("import", "db", "--from", "redis://reader:q@127.0.0.1:6390", check=False)
    lab.figure = f"exit {done.returncode}: {done.stdout.strip()}; {done.stderr.strip()}"
    lab.expect(done.returncode == 0, "the import succeeds")
