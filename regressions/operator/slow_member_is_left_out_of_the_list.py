#!/usr/bin/env python3
"""A slow member's gateway stays in `ebb endpoint --all`, since that list goes into settings that outlast the slowness.

The member of the clients' gateway gets slow links, and is sidelined. Its gateway then leaves the maps. With --control it stays fast.
"""

from harness import *


def listed():
    return set(lab.json("endpoint", "db", "--all")["urls"])


def mapped_port():
    client = Client(lab.url)
    return client.link(client.seed).call("CLUSTER", "SLOTS")[0][2][1]


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", members=5, mib=1)
    assert lab.until(lambda: len(listed()) >= 5, 20)
    before, port = listed(), mapped_port()
    files = lab.home.glob("hosts/*/gateway/served.json")
    [host] = [it.parts[-3] for it in files if json.loads(it.read_text())["clusters"]["db"]["port"] == port]
    if "--control" not in sys.argv:
        lab.ebb("chaos", "slow", host, "--link", "150ms")
        lab.expect(lab.until(lambda: mapped_port() != port, 90), "its gateway leaves the maps")
        time.sleep(5)
    missing = sum(not time.sleep(0.5) and listed() != before for _ in range(20))
    lab.figure = f"{missing} of 20 lists lacked a gateway"
    lab.expect(not missing, "every list is whole")
    lab.ebb("chaos", "heal")
