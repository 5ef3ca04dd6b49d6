#!/usr/bin/env python3
"""`ebb backup create` "returns when that can be restored". It must not exit 0 on the outcome of an earlier request.

While it waits (one of three members is down), the orchestrator's store is put back from after the last `create`, and the hosts take 6 s
to rejoin. With --control the orchestrator restarts on its current store.
"""

from restores import *

with Lab() as lab:
    store, place = lab.home / "orchestrator" / "store.redb", f"file://{lab.root}/backups"
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.ebb("backup", "create", "db", "--to", place)
    lab.ebb("chaos", "freeze", "orchestrator")
    old = store.read_bytes()
    lab.ebb("chaos", "thaw", "orchestrator")
    lab.fill(4)
    lab.ebb("chaos", "down", "db-3")
    time.sleep(2)
    asked, words = time.time(), [EBB, "--home", lab.home, "backup", "create", "db", "--to", place]
    lab.children.append(create := subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
    time.sleep(2)

    lines = subprocess.run(["ps", "-ww", "-eo", "pid,args"], capture_output=True, text=True).stdout.splitlines()
    agents = [int(line.split()[0]) for line in lines if f"{lab.root}/" in line and " agent " in line]
    assert len(agents) == 3, agents
    lab.ebb("chaos", "kill", "orchestrator")
    if "--control" not in sys.argv:
        store.write_bytes(old)
    tell_agents = lambda what: [os.kill(pid, what) for pid in agents]
    tell_agents(signal.SIGSTOP)
    threading.Timer(6, tell_agents, [signal.SIGCONT]).start()
    lab.ebb("up")
    if not lab.until(lambda: create.poll() is not None, 10):
        lab.ebb("chaos", "heal")
    said = create.communicate(timeout=60)[0].strip()
    latest = unix(lab.json("backup", "list", place)[-1]["latest"])
    lab.expect(create.returncode != 0 or latest > asked, "if it exits 0, there is a cut from after it was typed")
    lab.figure = f"it exited {create.returncode} with `{said}`, and the newest cut is of {latest - asked:+.1f} s"
    time.sleep(6)
