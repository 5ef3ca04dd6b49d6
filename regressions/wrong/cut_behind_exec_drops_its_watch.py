#!/usr/bin/env python3
"""If a watcher's connection is cut, its `EXEC` aborts or gets `UNCERTAIN not run` (docs/clients.md).

Default redis-rs watches a balance of 100. Another client adds 50, and the first then sends a transaction that sets it to 90. Its connection
is killed while that waits in a short stall. The gateway stays up. --control kills it just before the transaction.
Needs `cargo build --example puppet`, in the profile of $EBB_BIN.
"""

from harness import *

PUPPET = pathlib.Path(EBB).parent / "examples/puppet"

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    seed, members = Client(url := lab.json("endpoint", "db")["url"]), list(lab.members())
    other = Link(("127.0.0.1", seed.link(seed.seed).call("CLUSTER", "SLOTS")[0][2][1]), seed.password, 10)
    assert other.call("SET", "balance", 100) == "OK"
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    lab.children.append(payer := subprocess.Popen([PUPPET, url], text=True, **pipes))
    print("1 one WATCH balance", file=payer.stdin, flush=True)
    assert "Ok(" in payer.stdout.readline()
    assert other.call("INCRBY", "balance", 50) == 150
    listed = other.call("CLIENT", "LIST").decode().splitlines()
    number = next(it for it in listed if "redis-rs" in it and "watch" in it).split()[0].removeprefix("id=")
    steps = [
        lambda: print("2 atomic SET balance 90", file=payer.stdin, flush=True),
        lambda: lab.expect(other.call("CLIENT", "KILL", "ID", number) == 1, "the connection is killed"),
    ]
    lab.ebb("chaos", "freeze", *members)
    for step in reversed(steps) if "--control" in sys.argv else steps:
        time.sleep(0.2)
        step()
    lab.ebb("chaos", "thaw", *members)
    reply, balance = payer.stdout.readline().strip(), int(other.call("GET", "balance"))
    lab.figure = f"the balance is {balance}, after {reply}"
    lab.expect(balance == 150, "the transaction doesn't run, and the acknowledged INCRBY stands")
