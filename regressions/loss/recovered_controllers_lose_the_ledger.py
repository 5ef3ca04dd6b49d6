#!/usr/bin/env python3
"""One controller of three is down while a cluster shrinks, and the other two then stop. A person runs `ebb up --recover-controllers` on
the one that missed the shrink, and afterwards starts the others again.

The ledger and the audit must then be whole (docs/controllers.md), with nothing twice, even after the earlier logs are removed and every
controller restarts. With --control all three are started first, so there is nothing to recover from.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2", "--listen", "127.0.0.1:7400")
    lab.create(members=6, coordinators=3, shards=8)
    others = [lab.root / "second", lab.root / "third"]
    lab.homes += others
    for port, home in enumerate(others, 7401):
        join = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
        lab.ebb("up", *join, "--listen", f"127.0.0.1:{port}", home=home)

    def ask(*words):
        assert lab.until(lambda: not lab.ebb("get", "hosts", home=others[0], check=False).returncode, 30)
        return json.loads(lab.ebb(*words, "-o", "json", home=others[0]).stdout)

    def start(homes):
        starts = [subprocess.Popen([EBB, "--home", home, "up"], stdout=subprocess.DEVNULL) for home in homes]
        assert not any(it.wait() for it in starts)
        assert lab.until(lambda: sum(row["ready"] for row in ask("get", "controllers")) == 3, 30)

    def counts():
        now = ask("ledger", "db") + ask("audit")
        return [now.count(row) for row in rows]

    start([])
    lab.ebb("chaos", "kill", "orchestrator")
    assert lab.until(lambda: not lab.ebb("wait", "db", "--timeout", "20s", home=others[0], check=False).returncode, 30)
    lab.ebb("scale", "db", "--members", 3, home=others[0])
    lab.ebb("wait", "db", "--timeout", "60s", home=others[0])
    assert lab.until(lambda: not any("folderRemainsOn" in row for row in ask("ledger", "db")), 20)
    ledger = ask("ledger", "db")
    assert len(ledger) == 15
    rows = ledger + ask("audit")
    for home in others:
        lab.ebb("down", home=home)
    if "--control" in sys.argv:
        start(lab.homes)
    else:
        lab.ebb("up", "--recover-controllers")
        start(others)
    lab.expect(lab.until(lambda: set(counts()) == {1}, 10), "every record and row is there once")
    lab.converges(30)

    for home in lab.homes:
        lab.ebb("chaos", "kill", "orchestrator", home=home)
        for log in (home / "orchestrator" / "raft").glob("log.before-*"):
            log.unlink()
    start(lab.homes)
    lab.expect(set(found := counts()) == {1}, "and stays, once the earlier logs are gone")
    lab.expect([row for row in ask("ledger", "db") if row in ledger] == ledger, "the ledger is in its order")
    lab.figure = f"of {len(rows)} records and rows, {found.count(0)} are lost"
