#!/usr/bin/env python3
"""A client's writes of one key keep their order when its gateway sends it elsewhere (docs/guarantees.md).

Host e-1 is cut off from every other host, though not from its client, which is a script on raw sockets that calls itself
node-redis. When a write gets MOVED, it sends a later one to that node, and only then resends the first.
With --control the host is put in maintenance instead. Needs root and nft.
"""

# Expected to fail: an isolated gateway can get no ticket, and redirects a lone write without one.
from links import *

CLIENTS_GROUP = 4321


def connect(host: str, port: int) -> Link:
    os.setegid(CLIENTS_GROUP)
    link = Link((host, int(port)), far.gateway.password, 40)
    os.setegid(0)
    assert link.call("CLIENT", "SETINFO", "LIB-NAME", "node-redis") == "OK"
    return link


with Lab() as lab:
    far = FarHost(lab)
    far.attract_clients(lab.url)
    old, began = connect(FAR, far.gateway.port), time.monotonic()
    assert old.call("SET", "key", 0) == "OK"
    far.filter(f"meta skgid {CLIENTS_GROUP} accept; ip daddr {FAR} drop", hook="output")
    if "--control" in sys.argv:
        threading.Thread(target=lab.ebb, args=("maintenance", "e-1", "--for", "10m")).start()
    moved = lab.until(lambda: (reply := old.call("SET", "key", "first")).startswith("MOVED") and reply, 50, 0.2)
    lab.figure = f"it was {'' if moved else 'not '}redirected within {time.monotonic() - began:.0f} s"
    if moved:
        new = connect(*moved.split()[2].split(":"))
        assert lab.until(lambda: new.call("SET", "key", "later") == "OK", 20)
        lab.expect(new.call("SET", "key", "first") != "OK", "the first write doesn't run behind the later one")
    run("nft add table ip cut && nft delete table ip cut")
