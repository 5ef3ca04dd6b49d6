#!/usr/bin/env python3
"""A store that hangs, dies or refuses the credentials costs no client a write. It shows as lag and an event, with no secret
in either, and the span is unbroken once the store is back, though every pod was deleted meanwhile.

--control leaves the store alone.
"""

from restores import *
from s3 import KEY, S3, SECRET

with Lab() as lab:
    signal.alarm(240)
    server, place = S3(lab), "s3://backups/db"
    lab.start("--hosts", "a=1,b=1,c=1", mib=4, members=3, coordinators=3, backup={"to": place})
    historian = Historian(lab.url, "h")
    reasons = lambda: [event["reason"] for event in lab.json("events", "db")]

    def catches_up():
        now = time.time()
        return lab.until(lambda: unix(lab.status()["backup"]["latest"] or rfc3339(0)) > now, 60, 0.25)

    assert catches_up()
    if "--control" not in sys.argv:
        server.process.send_signal(signal.SIGSTOP)
        lab.expect(lab.until(lambda: "BackupLagging" in reasons(), 30, 0.5), "a store that hangs gives an event")
        lab.expect(lab.until(lambda: "s behind" in lab.complaints(), 5), "and a warning")
        lab.expect(not lab.errors(), "and no client an error")
        server.process.kill()
        server.process.wait()
        lab.ebb("delete", "pods", "--all")
        lab.expect(lab.until(lambda: "refused" in lab.complaints(), 30, 0.5), "a dead store is named as the cause")
        lab.show()
        lab.fill(100, "outage")
        server.start()
        lab.expect(catches_up(), "the backup catches up")
        lab.expect(lab.until(lambda: "BackupCaughtUp" in reasons(), 5), "and says so")
    historian.stop.set()
    historian.join()
    lab.expect(len(lab.json("backup", "list", place)) == 1, "the span is unbroken")
    lab.ebb("backup", "verify", place)
    check_restore(lab, lab.home, "copy", place, [historian], 3)

    missing = lab.ebb("backup", "create", "db", "--to", "s3://no_such_bucket/db", check=False)
    lab.expect(missing.returncode == 1, f"a wrong bucket fails: {missing.stderr.splitlines()[-1:]}")
    lab.env["AWS_SECRET_ACCESS_KEY"] = "not-" + SECRET
    denied = lab.ebb("backup", "list", place, check=False)
    lab.expect(denied.returncode == 1, f"so does a wrong secret: {denied.stderr}")
    server.give_a_role()
    lab.expect(len(lab.json("backup", "list", place)) == 1, "a machine's role does in place of keys")
    logs = [log.read_text() for log in lab.home.rglob("*log") if log.is_file() and "volumes" not in str(log)]
    said = "".join([*logs, lab.ebb("events").stdout, missing.stderr, denied.stderr])
    lab.expect(KEY not in said and SECRET not in said, "no credential is in a log, an event or an error")
    lab.figure = f"events: {[reason for reason in reasons() if reason.startswith('Back')]}"
