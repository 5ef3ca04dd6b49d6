#!/usr/bin/env python3
"""Only a command sent alone gets CLUSTERDOWN; those of a pipeline get `UNCERTAIN not run` (docs/guarantees.md).

One zone of three is down. New connections each send one pipeline of SETs in a single packet, of 17 to 21 commands, so that
one of them is just one longer than the connection's window. With --control they have 8 to 12.
"""

import concurrent.futures
import sys
import time
import urllib.parse

from harness import Lab, Link, free_ports

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    time.sleep(2)
    url = urllib.parse.urlparse(lab.json("endpoint", "db", "--all")["urls"][-1])
    lab.ebb("chaos", "down", "db-3")
    time.sleep(3)

    def send(length):
        link = Link((url.hostname, url.port), url.password, 60)
        link.send([("SET", "k", n) for n in range(length)])
        return [
            (length, n + 1, reply.split()[0])
            for n in range(length)
            if not (reply := link.read()).startswith("UNCERTAIN")
        ]

    lengths = range(8, 13) if "--control" in sys.argv else range(17, 22)
    outcomes = concurrent.futures.ThreadPoolExecutor(5).map(send, lengths)
    refused = [refusal for outcome in outcomes for refusal in outcome]
    lab.figure = f"refusals that clients resend on, as (length, place, reply): {refused}"
    lab.expect(not refused, "no pipelined command got one")
