#!/usr/bin/env python3
"""An `EXEC` whose watch was lost aborts or is refused (docs/clients.md, Watch).

One of three gateways is frozen while a client watches at another, so it misses the note. The other two are then frozen, and
the first is killed and restarts. Once the maps have only that one, the watcher returns there and sends its transaction.

The other client's acknowledged write must stand. With --control the first gateway isn't frozen, and so has the note.
"""

# Expected to fail: one holder of a replaced ranking is enough for an inquiry, though it may have missed the note.
from harness import *
from own_gateways import small_cluster
from watchers import end


def connect(host: str) -> Link:
    link = Link(("127.0.0.1", ports[host]), password, 10)
    link.call("AUTH", "proxy", password)
    link.call("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
    return link


with Lab() as lab:
    small_cluster(lab)
    time.sleep(4)
    served = lab.home.glob("hosts/*/gateway/served.json")
    ports = {path.parts[-3]: json.loads(path.read_text())["clusters"]["db"]["port"] for path in served}
    password = Client(lab.url).password
    watcher, other = connect("a-1"), connect("a-1")
    if "--control" not in sys.argv:
        lab.ebb("chaos", "freeze", "c-1/gateway")
    assert watcher.call("WATCH", "balance") == "OK" and other.call("SET", "balance", 150) == "OK"
    lab.ebb("chaos", "freeze", "a-1/gateway", "b-1/gateway")
    lab.ebb("chaos", "kill", "c-1/gateway")
    end(watcher, by_reset=True)
    time.sleep(8)
    (watcher := connect("c-1")).send([("MULTI",), ("SET", "balance", 90), ("EXEC",)])
    reply, balance = [watcher.read() for _ in range(3)][-1], watcher.call("GET", "balance")
    lab.ebb("chaos", "heal")
    lab.figure = f"the balance is {balance}, after {reply}"
    lab.expect(balance == b"150", "the other client's write stands")
