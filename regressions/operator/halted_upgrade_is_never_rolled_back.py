#!/usr/bin/env python3
"""If a cluster fails the gate during its soak, the upgrade is rolled back (docs/upgrades.md).

Two clusters are upgraded to EBB_NEXT, with a soak of an hour. A colleague stops the one that she no longer needs. Then the members
of the other hang, which SIGSTOP stands for. With --control no cluster is stopped.
"""

from harness import *


def pods():
    rows = json.loads(lab.until(lambda: lab.ebb("get", "pods", "-o", "json", check=False).stdout, 20))
    return [row for row in rows if row["cluster"] == "db"]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    for name in ["db", "scratch"]:
        lab.create(name, members=3, coordinators=3)
    lab.url, old = lab.json("endpoint", "db")["url"], pods()[0]["version"]
    lab.ebb("upgrade", "--to", os.path.abspath(os.environ["EBB_NEXT"]), "--at-once", "2", "--soak", "1h")
    assert lab.until(lambda: all(pod["version"] not in (old, None) for pod in pods()), 40)
    lab.ebb("wait", "db")
    time.sleep(2)
    if "--control" not in sys.argv:
        lab.ebb("delete", "cluster", "scratch")
    time.sleep(2)
    for pod in pods():
        os.kill(pod["pid"], signal.SIGSTOP)
    hung = time.monotonic()
    is_back = lab.until(lambda: all(pod["version"] == old for pod in pods()), 75, 1)
    lab.say(lab.ebb("get", "rollouts", check=False).stdout)
    reply = Client(lab.url).insist([("SET", "key", 1)], time.monotonic() + 8)[0]
    lab.figure = (
        f"{time.monotonic() - hung:.0f} s after the hang db runs {pods()[0]['version']}, and a SET gets {reply[:40]}"
    )
    lab.expect(is_back and reply == "OK", "db is back on the old program, and serves")
