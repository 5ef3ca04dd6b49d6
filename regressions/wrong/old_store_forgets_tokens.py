#!/usr/bin/env python3
# Expected to fail
"""A token of ONCE lasts for the spec's onceWindow, after any fault (docs/clients.md), and a request that exited 0 stands even if the
orchestrator's store is put back from a backup (docs/adoption.md).

The window is raised from 5 s to an hour while one host's agent is away, and 100 payments are made. Then the store is put back from before
that change, and that agent rejoins 20 s ahead of the others. Once the store has caught up, each payment is sent again.
--control restarts the orchestrator in the same way, on its own store.
"""

from harness import *

SPEC = {"members": 5, "shards": 10}
PAYMENTS = [("ONCE", f"account:{n}", "payment", "INCRBY", f"account:{n}", 100) for n in range(100)]

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, **SPEC, onceWindow="5s")
    client, store = Client(lab.url, 10), lab.home / "orchestrator" / "store.redb"
    lab.ebb("chaos", "freeze", "orchestrator")
    backup = store.read_bytes()
    lab.ebb("chaos", "thaw", "orchestrator")
    lines = subprocess.check_output(["ps", "-ww", "-eo", "pid,args"], text=True).splitlines()
    agents = {line.split("/")[-2]: int(line.split()[0]) for line in lines if f"internal agent {lab.home}/" in line}
    behind = agents.pop(lab.get("pods")["ebb-operator"]["host"])
    os.kill(behind, signal.SIGSTOP)
    lab.create(**SPEC, onceWindow="1h")
    assert set(client.insist(PAYMENTS, time.monotonic() + 20)) == {100}
    time.sleep(10)

    try:
        [os.kill(pid, signal.SIGSTOP) for pid in agents.values()]
        lab.ebb("chaos", "kill", "orchestrator")
        if "--control" not in sys.argv:
            store.write_bytes(backup)
        os.kill(behind, signal.SIGKILL)
        lab.ebb("up", check=False)
        time.sleep(20)
    finally:
        [os.kill(pid, signal.SIGCONT) for pid in agents.values()]
    lab.expect(lab.until(lambda: lab.get("clusters")["db"]["spec"]["onceWindow"] == "1h", 20), "the spec has an hour")
    time.sleep(5)
    lab.show()
    lab.say(lab.ebb("events", "db").stdout)

    replies = client.insist(PAYMENTS, time.monotonic() + 20)
    lab.figure = f"{replies.count(200)} of 100 payments ran twice"
    lab.expect(set(replies) == {100}, f"each repeat gets its first reply: {lab.figure}")
