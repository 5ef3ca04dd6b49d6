#!/usr/bin/env python3
# Expected to fail
"""The control machine's home is backed up. A cluster is then destroyed, and created again under its name. Later the control machine is
restored from the backup, and adopts the new cluster from the hosts.

Only events, the audit and the ledger's history may be lost, so the URL that the new cluster's clients were given must go on working.
With `--control` the new cluster has another name.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
    for zone in "abc":
        lab.agent(zone, zone, zone)
    assert lab.until(lambda: len(lab.get("hosts")) == 3, 20)
    first = "trial" if "--control" in sys.argv else "db"
    lab.create(first, members=3, coordinators=3, shards=4)
    lab.ebb("endpoint", first)
    time.sleep(1)
    lab.ebb("chaos", "freeze", "orchestrator")
    subprocess.run(["cp", "-a", lab.home, lab.root / "backup"], check=True)
    lab.ebb("chaos", "thaw", "orchestrator")

    lab.ebb("delete", "cluster", first, "--destroy-data", first)
    time.sleep(2)
    lab.create(members=3, coordinators=3, shards=4)
    lab.load(1)

    lab.ebb("down")
    shutil.rmtree(lab.home)
    subprocess.run(["cp", "-a", lab.root / "backup", lab.home], check=True)
    lab.ebb("up", "--from-copy")
    lab.until(lambda: "Adopted" in lab.ebb("events").stdout, 15)
    lab.converges(30, 3)
    read = lambda: Client(lab.url).call("GET", "base:0")
    lab.until(lambda: read() == value_of("base:0", 8192), 20, 0.5)
    before, after = (urllib.parse.urlparse(url).port for url in (lab.url, lab.json("endpoint", "db")["url"]))
    lab.say(f"warnings: {lab.status()['warnings']}")
    lab.figure = f"the endpoint was at port {before}, and is at {after}"
    lab.expect(read() == value_of("base:0", 8192), f"a new client connects with its URL: {str(read())[:50]}")
