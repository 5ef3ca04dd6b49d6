#!/usr/bin/env python3
"""Once members are removed, the rest must stop dialling them and logging about them, with no restart.

A coordinator's host dies and is forgotten, and the cluster shrinks from 15 to 9. Fifteen seconds after it converges, this
namespace's refused connections and the logs' new warnings are counted for 20 s.

--control removes nobody.
"""

from harness import *


def refused():
    names, values = (
        line.split() for line in pathlib.Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    )
    return int(values[names.index("AttemptFails")])


def warnings(lab):
    logs = [log for log in lab.home.rglob("*log") if log.is_file() and "volumes" not in log.parts]
    lines = ((log, line) for log in logs for line in log.read_text(errors="replace").splitlines())
    return {f"{log.relative_to(lab.home)}: {line}" for log, line in lines if "WARN" in line or "ERROR" in line}


with Lab() as lab:
    lab.start()
    if "--control" not in sys.argv:
        host = lab.members()[lab.status()["coordinators"][1]]["host"]
        lab.ebb("chaos", "down", host)
        assert lab.until(lambda: lab.ebb("forget", host, check=False).returncode == 0, 20, 0.5)
        lab.converges(40, 15)
        lab.scale(9)
        lab.converges(40, 9)
    time.sleep(15)
    dials, lines = refused(), warnings(lab)
    lab.say(f"so far, {dials} refused connections and {len(lines)} warnings")
    time.sleep(20)
    dials, lines = refused() - dials, sorted(warnings(lab) - lines)
    lab.expect(dials < 4 and len(lines) < 4, f"nothing goes on dialling or warning {lines[:3] or ''}")
    lab.figure = f"{dials} refused connections and {len(lines)} warnings in 20 s"
