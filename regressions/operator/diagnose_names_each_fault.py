#!/usr/bin/env python3
"""docs/runbook.md: `ebb diagnose` names the likely cause of slow or failing requests.

One cluster under load gets each of six faults in turn. Within half a minute, the first finding must name it.

--control causes no fault. Only a crowded machine's processors may then be named.
"""

import faults
from harness import *

own_mounts()
with Lab() as lab:
    faults.start(lab, 3000)
    time.sleep(25)
    findings = lambda: lab.json("diagnose", "db")["findings"]
    lab.expect(all(it["cause"] == "processors" for it in findings()), "a healthy cluster gets no invented cause")
    times = {}
    for name, fault in {} if "--control" in sys.argv else faults.FAULTS.items():
        signal.alarm(150)
        (words, end), began = fault(lab), time.monotonic()
        is_named = lab.until(lambda: any(words in it["summary"] for it in findings()[:1]), 30)
        times[name] = round(time.monotonic() - began)
        lab.say(lab.ebb("diagnose", "db").stdout)
        lab.expect(is_named, f"it says that {words}")
        end()
        lab.until(lambda: not any(words in it["summary"] for it in findings()), 45)
    lab.figure = f"seconds until each was named: {times}"
