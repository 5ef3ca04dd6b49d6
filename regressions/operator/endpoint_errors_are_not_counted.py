#!/usr/bin/env python3
"""docs/monitoring.md: "To see the errors that reached clients, use `ebb_gateway_errors_total`."

A cluster is full, and answers OOM. A client logs in as `proxy` at the URL from `ebb endpoint`, as docs/clients.md tells clients
without cluster support to do, and gets 200 errors. The metric must rise by 200.

--control connects to a host's gateway instead.
"""

import urllib.request

from harness import *


def errors(lab):
    address, key = (
        (lab.home / "orchestrator" / "address").read_text().strip(),
        (lab.home / "viewer-key").read_text().strip(),
    )
    page = urllib.request.urlopen(
        urllib.request.Request(f"http://{address}/metrics", headers={"Authorization": f"Bearer {key}"})
    )
    return sum(
        float(line.split()[-1])
        for line in page.read().decode().splitlines()
        if line.startswith("ebb_gateway_errors_total")
    )


with Lab() as lab:
    lab.ebb("up")
    lab.create(members=10, volumeSize="4MiB")
    urls = lab.json("endpoint", "db", "--all")["urls"]
    lab.url = urls[0]
    lab.fill(24, patience=3)
    lab.until(lambda: lab.status()["shards"]["writable"] == 0, 10)
    time.sleep(3)
    before = errors(lab)
    url = urllib.parse.urlparse(urls[1 if "--control" in sys.argv else 0])
    link = Link((url.hostname, url.port), url.password, 35)
    assert link.call("AUTH", "proxy", url.password) == "OK"
    refused = sum(isinstance(link.call("SET", f"k{n}", os.urandom(9000)), Refusal) for n in range(200))
    lab.until(lambda: errors(lab) - before >= refused, 10, 0.5)
    counted = errors(lab) - before
    lab.expect(refused > 0 and counted >= refused, "every error that reached the client is counted")
    lab.figure = f"the client got {refused} errors, and the metric rose by {counted:.0f}"
