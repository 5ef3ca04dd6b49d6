#!/usr/bin/env python3
"""Once `backup.keep` has been raised, no time that it covers is removed, though a deposed operator still runs.

The operator's machine is cut off from the others, but not from the store, so the orchestrator starts another operator. A person
then raises `keep` to 35 days. --control cuts no link, and has the operator replaced by deleting its pod.
"""

from machines import *
from restores import rfc3339, unix

HOSTS, KEEP = ["a-1", "b-1", "c-1", "d-1", "e-1"], 20

with Lab() as lab:
    machines, place = Machines(lab), f"file://{lab.root}/backups"
    run(f"ip link set lan address {card(1)}")
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    for host in HOSTS:
        shutil.copy(lab.home / "token", machines.add(host) / "token")
    machines.acquaint()
    for host in HOSTS:
        machines.agent(host)
    assert lab.until(lambda: len(lab.get("hosts")) == len(HOSTS), 20)
    backup = lambda keep: {"members": 5, "backup": {"to": place, "every": "4s", "keep": keep}}
    lab.create(**backup(f"{KEEP}s"))
    lab.load(1)
    assert lab.until(lambda: lab.status()["backup"]["latest"], 30), "the backup did not begin"

    operator = lambda: lab.get("pods").get("ebb-operator", {})
    old = operator()
    set_link = lambda state: subprocess.run(
        [*machines.entries[old["host"]], "ip", "link", "set", "own", state], check=True
    )
    if "--control" in sys.argv:
        lab.ebb("delete", "pods", "ebb-operator")
    else:
        set_link("down")
    assert lab.until(lambda: operator().get("pid") not in (None, old["pid"]), 40), "no other operator started"
    lab.say(f"the operator was on {old['host']}, and is now on {operator()['host']}")
    lab.say(lab.ebb("apply", "-f", "-", stdin=lab.spec(**backup("35d"))).stdout.strip())

    time.sleep(8)
    earliest = lambda: unix(lab.json("backup", "list", place)[0]["earliest"])
    before = earliest()
    restore = lambda *flags: lab.ebb(
        "restore", "copy", "--from", place, "--at", rfc3339(before + 0.001), "--members", 3, *flags, check=False
    )
    assert (planned := restore("--dry-run")).returncode == 0, planned.stderr
    for _ in range(5):
        if lab.until(lambda: earliest() > before, 9):
            break
        # Both operators step every 2 s, so the same one may always win. This shifts the new one's turns.
        words = [EBB, "--home", lab.home, "backup", "create", "db"]
        lab.children.append(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    set_link("up")
    lab.converges(30)
    done = restore()
    lab.expect(done.returncode == 0, f"{rfc3339(before)} can still be restored {done.stderr}".strip())
    if done.returncode == 0:
        lab.ebb("wait", "copy", "--timeout", "30s")
    lab.figure = f"with `keep: 35d`, the earliest time moved on by {earliest() - before:.0f} s"
