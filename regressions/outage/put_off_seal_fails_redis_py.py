#!/usr/bin/env python3
"""Promise: in a hand-over a busy default redis-py only pauses (docs/clients.md, "When a host is retired").

Syncs take 300 ms, and Node services share its address.
A redis-py's gateway enters maintenance, the next gateway's 0.7 s later, and the first is then lifted. redis-py gives a
connection up and resends, and gets `UNCERTAIN`. `--control` leaves the second maintenance out.
"""

from harness import *
from stock_clients import PROGRAMS

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=10, shards=8)
    lab.url = lab.json("endpoint", "db")["url"]
    served = lambda host: json.loads((host / "gateway/served.json").read_text())["clusters"]["db"]["port"]
    hosts, failed = {served(it): it.name for it in (lab.home / "hosts").iterdir()}, 0
    for turn in range(4):
        out = lab.root / f"out{turn}"
        words = [*PROGRAMS["redis-py"], lab.url, f"py{turn}", "lone,pipeline,transaction", "1", "0"]
        lab.children.append(service := subprocess.Popen(words, stdout=out.open("w"), start_new_session=True))
        kinds = ["ioredis", "ioredis", "node-redis", "redis-rs"]
        neighbours = [
            subprocess.Popen(
                [*PROGRAMS[it], lab.url, f"{it}{turn}", "stream,lone,pipeline", "1", "0"],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for it in kinds
        ]
        lab.children += neighbours
        time.sleep(1)
        assert lab.until(lambda: out.stat().st_size > 200, 20)
        client = Client(lab.url, 10)
        first, second = (hosts[it[1]] for it in client.link(client.seed).call("CLUSTER", "SLOTS")[0][2:4])
        lab.ebb("chaos", "slow", "all", "--disk", "300ms")
        time.sleep(0.5)
        lab.ebb("maintenance", first, "--for", "10m")
        time.sleep(0.7)
        if "--control" not in sys.argv:
            lab.ebb("maintenance", second, "--for", "10m")
        lab.ebb("maintenance", first, "--for", "0s")
        time.sleep(10)
        [it.kill() for it in (service, *neighbours)]
        lab.ebb("chaos", "heal")
        errors = [
            it.get("error", "miscounted") for it in map(json.loads, out.read_text().splitlines()) if "calls" in it
        ]
        lab.say(f"{first}, then {second}: {errors}")
        failed += bool(errors)
        lab.ebb("maintenance", second, "--for", "0s")
        time.sleep(2)
    lab.figure = f"redis-py got errors in {failed} of 4 rounds"
    lab.expect(not failed, "it only pauses")
