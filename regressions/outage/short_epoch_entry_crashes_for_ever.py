#!/usr/bin/env python3
"""The loss of one zone under load stops no member in another, and the cluster comes back with the zone.

A cluster has 3 members in 3 zones. One member freezes. Before that is noticed, one client overwrites a value of 1 MiB, and
280 others each send the pipeline `GET {page}`, `INCR {page}:hits`. 20 s later the clients hang up and the member is thawed.
No member may panic, the cluster must converge, after `ebb down` and `ebb up` if need be, and all data must read back.

`--control` uses a value of 16 KiB. While the bug shows, the members take about 7 GiB of memory; one that passes 5 GiB is ended.
"""

import re

from crowds import *

CLIENTS, VALUE = 280, os.urandom(16 << 10 if CONTROL else MIB)

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3, shards=8)
    panics = lambda: [
        (log.parent.name, *found)
        for log in lab.home.glob("hosts/*/pods/db-*/log")
        for found in re.findall(r"panicked at (\S+)\n(.*)", log.read_text())
    ]

    def cap_memory():
        for pid in processes(lab):
            with open(f"/proc/{pid}/status") as status:
                if sum(map(int, re.findall(r"RssAnon:\s+(\d+)", status.read()))) > 5 << 20:
                    lab.say(f"ending process {pid}, which has passed 5 GiB")
                    os.kill(pid, signal.SIGKILL)

    def guard():
        try:
            cap_memory()
        except OSError:
            pass
        return True

    Repeat(guard, 0.2)
    writer, *readers = links = [Link(Client(lab.url).seed, password(lab), 30) for _ in range(CLIENTS + 1)]
    assert all(link.call("AUTH", "proxy", password(lab)) == "OK" for link in links)
    assert writer.call("SET", "{page}", VALUE) == "OK"
    shard = next(shard for shard in lab.json("shards", "db") if shard["slots"][0] <= slot("page") <= shard["slots"][1])
    spared = (shard["primary"], lab.status()["coordinatorHealth"]["leader"])
    frozen = next(replica["member"] for replica in shard["replicas"] if replica["member"] not in spared)
    lab.say(f"freezing {frozen}; the primary is {shard['primary']}")

    lab.ebb("chaos", "freeze", frozen)
    writer.send([("SET", "{page}", VALUE)])
    time.sleep(0.1)
    for reader in readers:
        reader.send([("GET", "{page}"), ("INCR", "{page}:hits")])
    time.sleep(20)
    for link in links:
        link.socket.shutdown(socket.SHUT_RDWR)
    lab.ebb("chaos", "thaw", frozen)
    lab.say(f"thawed {frozen}, after {len(panics())} panics")

    if not lab.converges(35):
        lab.say(f"{len(panics())} panics so far; stopping and starting everything")
        lab.ebb("down")
        lab.ebb("up")
        lab.converges(35)
    lab.expect(not panics(), f"no member panics {panics()[-1:] or ''}")
    lab.figure = f"{len(panics())} panics, in {sorted({panic[0] for panic in panics()})}"
