#!/usr/bin/env python3
"""Three controllers are upgraded from the release before (EBB_PREVIOUS). Their leader dies during `ebb ca --rotate`, and the admin
repeats the command. The upgrade is rolled back, and the dead controller returns.

If the second command exited 0, its key must stand. If it was refused, it must work once that controller is back. The first key is given
the id that would win a choice by chance. With `--control` the leader dies just before the first command.
"""

import harness
from harness import *


def authority_in(home):
    return json.loads((home / "recovery").read_text())


with Lab() as lab:
    harness.EBB = os.environ["EBB_PREVIOUS"]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400")
    homes = {"127.0.0.1:7400": lab.home}
    for address in ("127.0.0.2:7400", "127.0.0.3:7400"):
        lab.homes.append(home := homes.setdefault(address, lab.root / f"control-{len(homes) + 1}"))
        join = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
        lab.ebb("up", *join, "--listen", address, home=home)
    lab.ebb("upgrade", "--to", EBB, "--soak", "1s")
    lab.ebb("wait", "--all", "--timeout", "60s")
    harness.EBB = EBB

    leader = next(it for it in lab.get("controllers").values() if it["leader"])
    home = homes[leader["address"]]
    if "--control" in sys.argv:
        os.kill(leader["pid"], signal.SIGKILL)
    else:
        first = subprocess.Popen([EBB, "--home", lab.home, "ca", "--rotate"])
        assert lab.until(lambda: authority_in(home)["steps"], 10, 0.002)
        os.kill(leader["pid"], signal.SIGKILL)
        lab.say(f"the first rotation exits {first.wait()}")
        (home / "recovery").write_text(json.dumps({**authority_in(home), "id": 2**53 - 1}))
    time.sleep(3)
    second = lab.ebb("ca", "--rotate", check=False)
    lab.figure = f"the second rotation exited {second.returncode}"
    if second.returncode:
        lab.say(second.stderr)
        lab.ebb("up", home=home)
        time.sleep(3)
        assert lab.until(lambda: not authority_in(home)["previous"], 30)
        lab.ebb("ca", "--rotate")
    time.sleep(3)
    key = authority_in(next(it for it in homes.values() if it != home))["certificate"]
    lab.ebb("upgrade", "--rollback")
    lab.ebb("wait", "--all", "--timeout", "60s")
    lab.ebb("up", home=home)
    time.sleep(6)
    lab.expect(
        all(authority_in(it)["certificate"] == key for it in homes.values()), "the rotation that exited 0 stands"
    )
