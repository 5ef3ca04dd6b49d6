#!/usr/bin/env python3
"""One controller of three is down while a cluster shrinks. The power fails. Of the two that recorded the shrink, one boots from a
snapshot of its disk from before, and the other is sound but 25 s late.

Only one disk is old, and several controllers guard the ledger and the audit (docs/adoption.md). So both must be whole once all three
are up. With --control the late machine boots with the rest. With --forget a person gives it up by `--recover-controllers`, and it
brings those records back when it rejoins.
"""

from backups import *

own_mounts()
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2", "--listen", "127.0.0.1:7400")
    lab.create(members=6, coordinators=3, shards=8)
    lab.load(1)
    old, late = others = [lab.root / "disk" / "old", lab.root / "late"]
    disk = Image(lab, old.parent)
    lab.homes += others
    for port, home in enumerate(others, 7401):
        join = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
        lab.ebb("up", *join, "--listen", f"127.0.0.1:{port}", home=home)

    def ask(*words, home=late):
        assert lab.until(lambda: not lab.ebb("get", "hosts", home=home, check=False).returncode, 30)
        done = lab.ebb(*words, "-o", "json", home=home, check=False)
        return [] if done.returncode == 2 else json.loads(done.stdout)

    ready = lambda: sum(row["ready"] for row in ask("get", "controllers"))
    assert lab.until(lambda: ready() == 3, 10)
    lab.ebb("chaos", "kill", "orchestrator")
    assert lab.until(lambda: not lab.ebb("wait", "db", "--timeout", "20s", home=late, check=False).returncode, 30)
    disk.snapshot()
    lab.ebb("scale", "db", "--members", 3, home=late)
    lab.ebb("wait", "db", "--timeout", "30s", home=late)
    time.sleep(5)
    ledger, audit = ask("ledger", "db"), ask("audit")
    assert len(ledger) == 15
    for row in ask("get", "controllers"):
        if row["ready"]:
            os.kill(row["pid"], signal.SIGSTOP)
    for home in lab.homes:
        lab.ebb("down", home=home)
    disk.roll_back()
    drop_marks(lab.root)
    boots = []
    for home in lab.homes:
        time.sleep(25 if home == late and "--control" not in sys.argv else 0)
        if home == late and "--control" not in sys.argv:
            refusal = lab.ebb("status", "db", check=False).stderr
            lab.expect("--recover-controllers" in refusal, f"`status` says why the controllers wait: {refusal}")
            if "--forget" in sys.argv:
                [boot.kill() for boot in boots]
                lab.ebb("up", "--recover-controllers")
        boots.append(subprocess.Popen([EBB, "--home", home, "up"], stdout=subprocess.DEVNULL))
    lab.say(f"`ebb up` exits {[boot.wait() for boot in boots]}")
    lab.expect(lab.until(lambda: ready() == 3, 30), "all three take part again")
    lab.ebb("up")
    lab.converges(30)
    lab.show()
    ledger_now, audit_now = ask("ledger", "db"), ask("audit")
    lost = [row for row in audit if row not in audit_now]
    lab.say(f"the audit has lost {lost}")
    gone = [row for row in ledger if row not in ledger_now]
    lab.say(f"the ledger ended with {ledger[-1]}, and now with {ledger_now[-1:]}")
    lab.figure = f"the ledger has lost {len(gone)} of its {len(ledger)} records, and the audit {len(lost)}"
    lab.expect(not (gone or lost), "the ledger and the audit are whole")
