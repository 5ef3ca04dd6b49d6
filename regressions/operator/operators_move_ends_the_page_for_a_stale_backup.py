#!/usr/bin/env python3
"""`ebb_backup_lag_seconds` is "the age of the last instant that can be restored", and `EbbBackupLagging` pages while "a restore
would now lose over a minute of writes" (docs/alerts.md). What Ebb doesn't know "is absent, not zero". Needs Prometheus.

The backup's folder goes out of reach, and stays so. After 90 s the operator's host is put in maintenance, as in every
rolling run, so the operator moves. The lag must not fall, nor the alert end. --control leaves the operator where it is.
"""

from operators_tools import *

with Lab() as lab:
    signal.alarm(280)
    share = lab.root / "share"
    share.mkdir()
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", members=5, shards=8, mib=2, backup={"to": f"file://{share}/db"})
    assert lab.until(lambda: lab.status()["backup"]["latest"], 30, 0.5)
    prometheus = Prometheus(lab)
    share.rename(lab.root / "away")
    share.touch()
    lost = time.monotonic()
    lag = lambda: float(prometheus.query("ebb_backup_lag_seconds")[0][1])
    alerts = lambda: sorted(row for row in prometheus.alerts() if "Backup" in row[0])
    time.sleep(90)
    lab.say(f"lag {lag()}, {alerts()}")
    lab.show()
    assert alerts()
    if "--control" not in sys.argv:
        lab.ebb("maintenance", lab.get("pods")["ebb-operator"]["host"], "--for", "10m")
    time.sleep(25)
    lab.show()
    lab.figure = (
        f"{time.monotonic() - lost:.0f} s after the last snapshot, the lag is {lag()} s, and the alerts are {alerts()}"
    )
    lab.expect(lag() > 90 and alerts(), "the backup is still reported as behind")
