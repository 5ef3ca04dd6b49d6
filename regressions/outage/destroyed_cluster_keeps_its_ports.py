#!/usr/bin/env python3
"""A cluster that is destroyed while it runs must give back its gateways' and its endpoint's ports.

With `--control` it is stopped first, and destroyed a few seconds later.
"""

from harness import *

control = "--control" in sys.argv


def is_open(url):
    address = urllib.parse.urlparse(url)
    with socket.socket() as probe:
        return probe.connect_ex((address.hostname, address.port)) == 0


with Lab() as lab:
    lab.ebb("up", "--ports", free_ports(40))
    lab.create(members=7)
    endpoint = lab.json("endpoint", "db", "--all")
    urls = {endpoint["url"], *endpoint["urls"]}
    seed = urllib.parse.urlparse(endpoint["url"])
    ranges = Link((seed.hostname, seed.port), seed.password, 10).call("CLUSTER", "SLOTS")
    urls |= {f"redis://{row[2][0].decode()}:{row[2][1]}" for row in ranges}
    lab.expect(len(urls) > 1 and all(map(is_open, urls)), f"{len(urls)} ports take clients")
    if control:
        lab.ebb("delete", "cluster", "db")
        time.sleep(5)
    lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
    lab.expect(lab.until(lambda: not any(map(is_open, urls)), 30, 1), "they are closed within 30 s")
    lab.figure = f"{sum(map(is_open, urls))} of {len(urls)} ports are still open"
