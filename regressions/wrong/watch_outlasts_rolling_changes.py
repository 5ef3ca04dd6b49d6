#!/usr/bin/env python3
"""A watch that ioredis leaves behind is still known after an upgrade, and after every host has been patched in turn (docs/clients.md).

Each connection changes the key that it watches. One sends its transaction after the upgrade. The others are idle while the hosts are sealed
and restarted, and one of them comes back after each host, on a new connection. A rollback follows the first host.
"""

from rebuilds import as_library, gateways, rebuild
from streams import *


def has_run(link, key):
    link.call("MULTI"), link.call("INCR", key)
    link.send([("EXEC",)])
    return link.read() in ([1], [2])


with Lab() as lab:
    signal.alarm(280)
    streams = Streams(lab)
    lab.url, hosts = streams.url, list(dict.fromkeys([streams.host, streams.standby, *streams.ports]))
    links = {key: as_library(lab, gateways(lab)[0]) for key in ["upgraded", *hosts, *(f"{it} back" for it in hosts)]}
    for key, link in links.items():
        link.call("WATCH", key), link.call("INCR", key)
    lab.ebb("upgrade", "--to", rebuild(lab), "--soak", "1s")
    lab.ebb("wait", "--all", "--timeout", "90s")
    lab.expect(not has_run(links["upgraded"], "upgraded"), "an upgrade keeps a watch")
    for host in hosts:
        lab.ebb("maintenance", host, "--for", "10m")
        lab.ebb("wait", "--hosts", host, "--timeout", "20s")
        lab.ebb("chaos", "down", host)
        lab.expect(not has_run(as_library(lab, gateways(lab)[0]), host), f"it is known while {host} is off")
        lab.ebb("chaos", "revive", host)
        lab.ebb("maintenance", host, "--for", "0s")
        lab.ebb("wait", "db", "--timeout", "40s")
        assert lab.until(lambda: len(gateways(lab)) == 5, 10)
        if host == streams.host:
            lab.ebb("upgrade", "--rollback")
            lab.ebb("wait", "--all", "--timeout", "90s")
        lab.expect(not has_run(as_library(lab, gateways(lab)[0]), f"{host} back"), f"it is known once {host} is back")
    lab.expect(has_run(as_library(lab, gateways(lab)[0]), "unwatched"), "other slots' transactions run")
