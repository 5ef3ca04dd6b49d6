#!/usr/bin/env python3
"""The finalize that lets the coordinators place clients must leave those that are being served where they are.

EBB_PREVIOUS serves 18 addresses, each of which asks its gateway and the endpoint for its map all the time. It is upgraded and finalized.
Then 9 new addresses come, none of which may get the busiest gateway.

--control leaves the finalize out, and the new addresses too.
"""

import harness
from addresses import LinkFrom, all_gateways, gateway_of
from harness import *

NEW = EBB


def keep_asking():
    while not stop.wait(0.05):
        for source, link in links.items():
            link.call("GET", source)
            ip, port = link.call("CLUSTER", "SLOTS")[0][2][:2]
            seen[source] |= {(ip.decode(), port), gateway_of(source, url)}


with Lab() as lab:
    harness.EBB = os.environ["EBB_PREVIOUS"]
    lab.ebb("up")
    lab.create(members=15)
    lab.ebb("upgrade", "--to", NEW, "--soak", "1s")
    harness.EBB = NEW
    lab.ebb("wait", "--all", "--timeout", "120s")
    url = lab.json("endpoint", "db")["url"]
    assert lab.until(lambda: len(all_gateways(url)) == 15, 20)
    homes = {source: gateway_of(source, url) for source in (f"127.0.1.{n}" for n in range(1, 19))}
    links = {source: LinkFrom(source, gateway, url) for source, gateway in homes.items()}
    seen, stop = collections.defaultdict(set), threading.Event()
    (asker := threading.Thread(target=keep_asking, daemon=True)).start()
    time.sleep(2)
    if "--control" not in sys.argv:
        lab.ebb("upgrade", "--finalize")
        time.sleep(8)
        new = collections.Counter(gateway_of(f"127.0.2.{n}", url) for n in range(1, 10))
        old = collections.Counter(homes.values())
        lab.say(f"the gateways of the new addresses had {sorted(old[it] for it in new)} old ones")
        lab.expect(max(old.values()) > max(old[it] for it in new), "new addresses keep off the busiest gateway")
    lab.expect(asker.is_alive(), "the clients ran throughout")
    stop.set()
    asker.join()
    moved = [source for source in homes if seen[source] != {homes[source]}]
    lab.expect(not moved, "no address was shown another gateway")
    lab.figure = f"{len(moved)} of {len(homes)} addresses moved"
