#!/usr/bin/env python3
"""`EbbGatewayDown` means that "one host's gateway is silent, and its clients may be waiting" (docs/alerts.md), and a figure
that Ebb doesn't know "is absent, not zero" (docs/monitoring.md). Needs Prometheus.

A restore lasts for over two minutes, as any large one does. Here `ebb pause` makes it last. Every gateway runs, and serves
the other cluster, so the alert must not fire. With --control the restore ends at once.
"""

from operators_tools import *

with Lab() as lab:
    signal.alarm(280)
    place = f"file://{lab.root}/backup"
    lab.start("--hosts", "a=1,b=1,c=1", members=3, coordinators=3, shards=8, mib=8)
    lab.ebb("backup", "create", "db", "--to", place)
    prometheus = Prometheus(lab)
    lab.ebb("restore", "again", "--from", place)
    if "--control" not in sys.argv:
        lab.ebb("pause", "again")
    firing = lambda: sorted(row[:2] for row in prometheus.alerts() if row[2] == "firing")
    lab.until(firing, 160, 2)
    lab.say(lab.ebb("status").stdout)
    lab.figure = f"firing: {firing()}; silent gateways: {lab.status()['serving']['silentGateways']}"
    lab.expect(not firing(), "no alert fires")
