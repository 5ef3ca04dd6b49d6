#!/usr/bin/env python3
"""Clients are handed over between a gateway of the previous release and one of this, and every count stays exact.

docs/upgrades.md: "no write runs twice or changes its order". docs/clients.md promises that of a hand-over, for these default clients.
The upgrade is paused when only one of the clients' gateway and its standby has moved. Then their host goes into maintenance, and
then the other, which brings them back. EBB_PREVIOUS is the old program. With --control it is this build with one byte added.
"""

import harness
from harness import *
from stock_clients import PROGRAMS

NEW = EBB
CLIENTS = os.environ.get("CLIENTS", "ioredis,redis-rs").split(",")
WAYS = os.environ.get("WAYS", "lone,pipeline,stream,stream,stream")
mishaps, heard = collections.Counter(), {}


def listen(name, child):
    for line in child.stdout:
        report = json.loads(line)
        if "calls" in report:
            error = report.get("error")
            outcome = "miscounted" if not error else "refused" if "not run" in error else "failed"
            mishaps[what := f"{name} {outcome}"] += 1
            if mishaps[what] <= 4:
                lab.say(f"{name} {json.dumps(report | {'calls': None})}"[:300])
        else:
            heard[name, report["worker"]] = time.monotonic()


def hosts():
    """No command is answered while the controller restarts."""
    rows = lab.until(lambda: lab.ebb("get", "hosts", "-o", "json", check=False).stdout, 20, 0.01)
    return {row["name"]: row for row in json.loads(rows)}


def busiest():
    return max(hosts().values(), key=lambda it: it["clients"] or 0)["name"]


def there_and_back(host):
    """Returns where the clients went."""
    lab.say(f"ebb maintenance {host}")
    lab.ebb("maintenance", host, "--for", "10m")
    lab.ebb("wait", "--hosts", host, "--timeout", "60s")
    lab.say("it is safe to stop")
    time.sleep(3)
    successor = busiest()
    lab.ebb("maintenance", host, "--for", "0s")
    time.sleep(3)
    lab.say(f"ebb maintenance {successor}")
    lab.ebb("maintenance", successor, "--for", "10m")
    lab.ebb("wait", "--hosts", successor, "--timeout", "60s")
    lab.say("it is safe to stop")
    lab.ebb("maintenance", successor, "--for", "0s")
    time.sleep(6)
    return successor


with Lab() as lab:
    harness.EBB = str(lab.root / "ebb")
    shutil.copy(NEW if "--control" in sys.argv else os.environ["EBB_PREVIOUS"], harness.EBB)
    if "--control" in sys.argv:
        with open(harness.EBB, "ab") as file:
            file.write(b"\0")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5)
    lab.url = lab.json("endpoint", "db")["url"]
    for kind in CLIENTS:
        lab.children.append(
            subprocess.Popen([*PROGRAMS[kind], lab.url, kind, WAYS, "1", "0"], stdout=subprocess.PIPE, text=True)
        )
        threading.Thread(target=listen, args=(kind, lab.children[-1]), daemon=True).start()
    lab.expect(lab.until(lambda: len({name for name, _ in list(heard)}) == len(CLIENTS), 30), "all have begun")
    time.sleep(2)
    pair = [host := busiest(), there_and_back(host)]
    is_mixed = lambda: len({row["version"] for name, row in hosts().items() if name in pair}) == 2
    for attempt in range(1, 9):
        lab.ebb("upgrade", "--to", NEW)
        lab.until(lambda: hosts()[min(pair)]["version"] not in lab.ebb("--version").stdout, 30, 0)
        lab.ebb("pause", f"rollout-{attempt}")
        time.sleep(2)
        if is_mixed():
            break
        lab.ebb("upgrade", "--rollback")
        lab.ebb("wait", "--all", "--timeout", "30s")
    else:
        raise RuntimeError("each pause came too late")
    lab.say(f"paused: {[(name, hosts()[name]['version']) for name in pair]}; mishaps so far: {dict(mishaps)}")
    mishaps.clear()
    there_and_back(host)
    lab.expect(not mishaps, "no write is miscounted, refused or left in doubt")
    lab.figure = str(dict(mishaps) or "no mishap")
