#!/usr/bin/env python3
"""A restore is accepted, and holds its cut against `keep`. The orchestrator's store is then put back from before that, and the hosts
take 6 s to rejoin. Ebb adopts the restore from them. Its members are down for a while, as a stand-in for a restore that takes hours.

"A restore holds its cut against `keep` until it ends or its cluster is destroyed", and "a command that exited 0 stands, even if the
orchestrator's store is then lost or put back". With --control the orchestrator restarts on its current store. LOST=1 removes the store,
and LATE=0 has the hosts rejoin at once.
"""

from restores import *

LATE = float(os.environ.get("LATE", 6))

with Lab() as lab:
    store, place = lab.home / "orchestrator" / "store.redb", f"file://{lab.root}/backups"
    holds = lambda: len(list(lab.root.glob("backups/holds/*")))
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, backup={"to": place, "every": "6s", "keep": "25s"})
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(24)
    now = time.time()
    assert lab.until(lambda: unix(lab.status()["backup"]["latest"] or rfc3339(0)) > now, 30)
    lab.ebb("chaos", "freeze", "orchestrator")
    old = store.read_bytes()
    lab.ebb("chaos", "thaw", "orchestrator")
    before, keys = time.time(), list(lab.filled)
    assert set(Client(lab.url, 10).insist([("DEL", key) for key in keys], time.monotonic() + 20)) == {1}
    time.sleep(3)
    lab.ebb("restore", "before", "--from", place, "--at", rfc3339(before))
    stall = lambda: lab.ebb("chaos", "down", "before-1", "before-2", "before-3", check=False).returncode == 0
    assert lab.until(stall, 10, 0.01)
    # The operator begins a restore only once the cluster has been formed. A table that is away keeps it from ending.
    tables = [it for it in lab.root.glob("backups/*/*/*") if it.stat().st_size > 100_000]
    [it.rename(f"{it}.away") for it in tables]
    lab.ebb("chaos", "heal")
    assert lab.until(lambda: (lab.json("status", "before")["restore"] or {}).get("trouble"), 10)
    assert stall()
    [os.rename(f"{it}.away", it) for it in tables]
    assert holds() == 1

    lines = subprocess.run(["ps", "-ww", "-eo", "pid,args"], capture_output=True, text=True).stdout.splitlines()
    agents = [int(line.split()[0]) for line in lines if f"{lab.root}/" in line and " agent " in line]
    assert len(agents) == 3, agents
    lab.ebb("chaos", "kill", "orchestrator")
    if "--control" not in sys.argv:
        store.unlink() if os.environ.get("LOST") else store.write_bytes(old)
    tell_agents = lambda what: [os.kill(pid, what) for pid in agents]
    tell_agents(signal.SIGSTOP)
    threading.Timer(LATE, tell_agents, [signal.SIGCONT]).start()
    lab.ebb("up")
    time.sleep(LATE + 3)
    assert lab.json("status", "before")["restore"], "the restore was not adopted"
    lab.expect(holds() == 1, "the restore still has its hold")
    time.sleep(35)
    lab.ebb("chaos", "heal")
    done, found = lab.ebb("wait", "before", "--timeout", "40s", check=False), 0
    lab.say(done.stderr[-400:])
    if done.returncode == 0:
        client = Client(lab.json("endpoint", "before")["url"], 10)
        found = sum(client.insist([("GET", key)], time.monotonic() + 5) == [value_of(key, 8192)] for key in keys)
    lab.figure = f"`ebb wait` exited {done.returncode}, and {found} of {len(keys)} keys are back"
    lab.expect(found == len(keys), "the restore that was accepted ends with every key")
