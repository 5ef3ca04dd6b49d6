#!/usr/bin/env python3
"""`ebb replace`, the remedy for a slow or suspect disk, must put the new member on another host when the zone has one.

The syncs of everything that runs on host b-1 take 120 ms (strace delays them). Its member is sidelined, and the runbook says
to run `ebb replace`. Afterwards no member may be on b-1, since b-2 and b-3 are sound and have room, and none may be sidelined.

--control runs `ebb retire b-1` instead. Needs strace.
"""

from harness import *

with Lab() as lab:
    lab.start(mib=8)
    member = next(name for name, row in lab.members().items() if row["host"] == "b-1")
    pids = [lab.get("hosts")["b-1"]["pid"], lab.get("pods")[member]["pid"]]
    lab.children.append(
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-e",
                "trace=fsync,fdatasync",
                "-e",
                "inject=fsync,fdatasync:delay_enter=120000",
                *[word for pid in pids for word in ("-p", str(pid))],
            ]
        )
    )
    sidelined = lambda: {name: row["host"] for name, row in lab.members().items() if row["sidelined"]}
    if not lab.until(lambda: member in sidelined(), 40, 0.5):
        raise RuntimeError("the slow disk was not noticed")
    lab.show()
    request = ["retire", "b-1"] if "--control" in sys.argv else ["replace", "db", member]
    joining = lab.json(*request)["clusters"][0]["joining"]
    lab.say(f"ebb {' '.join(request)}: joining {joining}")
    lab.ebb("wait", "db", "--timeout", "40s", check=False)
    on_it = [name for name, row in lab.members().items() if row["host"] == "b-1"]
    lab.expect(not on_it, f"no member is left on the slow disk {on_it or ''}")
    lab.until(lambda: "b-1" in sidelined().values(), 15 if on_it else 0, 0.5)
    lab.show()
    lab.figure = f"new member on {joining[0]['host']}; sidelined afterwards: {sidelined()}"
