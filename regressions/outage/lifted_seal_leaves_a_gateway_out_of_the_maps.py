#!/usr/bin/env python3
"""Promise: `ebb maintenance --for 0s` lifts a gateway's seal (docs/client-details.md), so it takes clients again.

A gateway is rebalancing a client away, and is being handed another, when its host enters maintenance. It puts the seal off. The rebalance
ends meanwhile, and that change of purpose calls `set_leaving(true)` (server/hand_over.rs). The maintenance is lifted before the seal has
begun. The purpose stays `None`, so nothing calls `set_leaving(false)`, and no map names the gateway. `--control` leaves the rebalance out.
"""

from harness import *

IS_CONTROL = "--control" in sys.argv


def connect(address, ip):
    link = Link.__new__(Link)
    link.socket = socket.create_connection(address, 10, (ip, 0))
    link.file = link.socket.makefile("rb")
    link.call("AUTH", client.password)
    return link


def map_of(ip):
    return [(it[0].decode(), it[1]) for it in connect(client.seed, ip).call("CLUSTER", "SLOTS")[0][2:4]]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5)
    client = Client(lab.json("endpoint", "db")["url"], 10)
    gateways = lambda: client.link(client.seed).call("CLUSTER", "GATEWAYS")
    assert lab.until(lambda: len(gateways()) == 5, 20)
    time.sleep(3)
    served = lambda host: json.loads((host / "gateway/served.json").read_text())["clusters"]["db"]["port"]
    hosts = {("127.0.0.1", served(it)): it.name for it in (lab.home / "hosts").iterdir()}
    maps = {ip: map_of(ip) for ip in (f"127.0.1.{n}" for n in range(2, 40))}
    arriving, (origin, middle) = next(iter(maps.items()))
    leaving = next(ip for ip, it in maps.items() if it[0] not in (origin, middle))

    # This client belongs elsewhere, as after a growth. The other has a watch open, so its hand-over takes 3 s.
    stray = connect(middle, leaving)
    watcher = connect(origin, arriving)
    assert watcher.call("WATCH", "key") == "OK"
    if not IS_CONTROL:
        lab.ebb("rebalance", "db")
    began = time.monotonic()
    at = lambda seconds: time.sleep(max(0, began + seconds - time.monotonic()))
    at(1.2)
    lab.ebb("maintenance", hosts[origin], "--for", "10m", "--force")
    at(2.4)
    lab.ebb("maintenance", hosts[middle], "--for", "10m", "--force")
    at(3.9)
    lab.ebb("maintenance", hosts[middle], hosts[origin], "--for", "0s")
    time.sleep(int(os.environ.get("WATCHED", 30)))
    log = (lab.home / "hosts" / hosts[middle] / "gateway" / "log").read_text()
    lab.say("\n".join(["its log:", *(it for it in log.splitlines() if "hand-over" in it)]))
    lab.say(lab.ebb("status", "db").stdout + lab.ebb("get", "hosts").stdout)
    count = lambda maps: sum(middle in it for it in maps)
    before, after = count(maps.values()), count(map(map_of, maps))
    lab.figure = f"{hosts[middle]} was in {before} of {len(maps)} maps, and is in {after}; {len(gateways())} of 5 gateways are listed"
    lab.expect(after and len(gateways()) == 5, "the gateway is back in the maps")
