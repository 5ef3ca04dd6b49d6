#!/usr/bin/env python3
"""`kubectl scale --current-replicas N` scales only a cluster that has N members (docs/kubectl.md: unmodified kubectl).

Four people at once ask for other sizes, each only if the size is still N. At most one may succeed. The cluster is paused, so nothing
moves. Up to 60 rounds, with three controllers. With --control they ask one after another. Needs kubectl.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1", "--controllers", "3")
    lab.create(members=9)
    lab.ebb("pause", "db")
    (lab.root / "config").write_text(lab.ebb("kubeconfig").stdout)
    KUBECTL = ["kubectl", "--kubeconfig", lab.root / "config", "--cache-dir", lab.root / "cache"]
    subprocess.run([*KUBECTL, "get", "clusters"], check=True)
    for turn in range(1, 61):
        size, asks = lab.json("get", "clusters")[0]["spec"]["members"], {}
        for wanted in {5, 6, 7, 8, 9} - {size}:
            words = ["scale", "cluster", "db", "--current-replicas", str(size), "--replicas", str(wanted)]
            asks[wanted] = subprocess.Popen([*KUBECTL, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            if "--control" in sys.argv:
                asks[wanted].wait()
        won = [wanted for wanted, ask in asks.items() if ask.wait() == 0]
        lab.figure = f"in round {turn}, from {size} members, the requests for {won} succeeded"
        if len(won) != 1:
            break
    lab.expect(len(won) == 1, "one request succeeds in each round")
