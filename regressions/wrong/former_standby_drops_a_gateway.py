#!/usr/bin/env python3
"""A hand-over costs ioredis nothing, even if its standby is from before a growth.

It loads its next map from any node that it knows, and closes its connection to one that the map lacks, whatever is under way there.
Eight clients start at a gateway while their usual standby is in maintenance. That ends, and the cluster grows from 5 members to 15.
Their own host then goes into maintenance. --control leaves the growth out.
"""

from streams import *

with Lab() as lab:
    streams = Streams(lab, "a=3,b=3,c=3,d=3,e=3")
    Client(streams.url).insist([("SET", f"scanned:{n}", n) for n in range(1000)], time.monotonic() + 20)
    url = re.sub(r":\d+$", f":{streams.ports[streams.host]}", streams.url)
    lab.ebb("maintenance", streams.standby, "--for", "10m")
    lab.ebb("wait", "--hosts", streams.standby, "--timeout", "20s")
    former = streams.ask("SLOTS")[0][3][1]
    for name in "abcdefgh":
        words = [*PROGRAMS["ioredis"], url, name, "stream,scan,scan", str(ord(name)), "1000"]
        lab.children.append(subprocess.Popen(words, stdout=streams.output.open("a")))
    time.sleep(3)
    lab.ebb("maintenance", streams.standby, "--for", "0s")
    streams.await_gateways()
    if "--control" not in sys.argv:
        lab.scale(15)
        lab.converges(60, 15)
        assert lab.until(lambda: len(streams.ask("GATEWAYS")) == 15, 10)
        named = [node[1] for node in streams.ask("SLOTS")[0][2:]]
        lab.expect(former not in named, "a new map has another standby")
        time.sleep(4)
    asker = Client(re.sub(r":\d+$", f":{former}", streams.url))
    asker.link(asker.seed).call("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
    spares = lambda: [node[1] for node in asker.link(asker.seed).call("CLUSTER", "SLOTS")[0][3:]]
    is_kept = lambda: streams.ports[streams.host] in spares()
    lab.ebb("maintenance", streams.host, "--for", "10m")
    # Its requests may run for 3.25 s.
    lab.expect(
        lab.until(is_kept, 5, 0.01) and not lab.until(lambda: not is_kept(), 2),
        "the former standby's map keeps the old gateway through the hand-over",
    )
    lab.ebb("wait", "--hosts", streams.host, "--timeout", "20s")
    time.sleep(8)
    reports = [json.loads(line) for line in streams.output.read_text().splitlines()]
    # A scan that begins just as its client moves is refused (docs/clients.md).
    spoilt = [it for it in reports if "calls" in it and "before a scan" not in it.get("error", "")]
    lab.figure = f"{len(spoilt)} scans and streams went wrong: { {it.get('error') for it in spoilt} }"
    lab.expect(reports and not spoilt, "every open scan ends, and every reply is the next number")
