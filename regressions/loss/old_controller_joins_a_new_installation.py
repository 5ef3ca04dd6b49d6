#!/usr/bin/env python3
"""Two controllers of an installation that began with this release are added with the `ebb` of the release before (EBB_PREVIOUS).
One leads for a while. All control machines are then lost, and the first is rebuilt from `recovery` with this release.

Such a controller must be refused, as such a host is, or else the cluster must be adopted again (docs/adoption.md).
With `--control` all of them run this release.
"""

import harness
from harness import *

UP = ["up", "--hosts", "none", "--listen", "127.0.0.1:7400"]


def join(number, program):
    lab.homes.append(home := lab.root / f"control-{number}")
    flags = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
    harness.EBB = program
    lab.say(lab.ebb("up", *flags, "--listen", f"127.0.0.{number}:7400", home=home, check=False).stderr)
    harness.EBB = EBB
    return home


with Lab() as lab:
    lab.ebb(*UP)
    for zone in "abc":
        lab.agent(zone, zone, zone)
    assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == 3, 20)
    lab.create(members=3, coordinators=3)
    lab.load(1)
    program = EBB if "--control" in sys.argv else os.environ["EBB_PREVIOUS"]
    others = [join(2, EBB), join(3, program)]
    if len(lab.get("controllers")) == 3:
        lab.ebb("down", home=others[0])
        others.append(join(4, program))
        lab.ebb("chaos", "kill", "orchestrator")
        time.sleep(10)
        lab.say(lab.ebb("get", "controllers").stdout)
        lab.ebb("user", "add", "db", "reports")

    recovery = (lab.home / "recovery").read_bytes()
    for home in [lab.home, *others]:
        lab.ebb("down", home=home, check=False)
    shutil.rmtree(lab.home)
    lab.home.mkdir()
    (lab.home / "recovery").write_bytes(recovery)
    lab.children.append(subprocess.Popen([EBB, "--home", lab.home, *UP]))
    time.sleep(8)
    lab.say(lab.ebb("up", "--recover-controllers", check=False).stderr)
    is_adopted = lab.until(lambda: "db" in lab.get("clusters"), 25)
    lab.say(lab.ebb("events").stdout)
    lab.expect(is_adopted, "the cluster is adopted")
    lab.figure = f"the rebuilt controller has the clusters {list(lab.get('clusters'))}"
