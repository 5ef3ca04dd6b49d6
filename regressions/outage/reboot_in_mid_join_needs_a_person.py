#!/usr/bin/env python3
"""A second controller's machine answers the first one's call, and then lets nothing more in. The admin gives it up. Later the
first machine reboots.

`ebb up` must bring the orchestrator back. With `--control` nobody tries to join.
"""

from backups import *

# Only a connection's first packets are this short.
FIREWALL = """table inet wall { chain input { type filter hook input priority 0;
ip daddr 127.0.0.2 tcp dport 7400 ip length > 100 drop; }; }"""

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400", mib=1, members=3, coordinators=3, shards=4)
    if "--control" not in sys.argv:
        subprocess.run(["nft", "-f", "-"], input=FIREWALL, text=True, check=True)
        lab.homes.append(second := lab.root / "second")
        flags = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token", "--advertise", "127.0.0.2"]
        lab.children.append(join := subprocess.Popen([EBB, "--home", second, "up", *flags], env=lab.env))
        lab.until(lambda: join.poll() is not None, 10)
        join.terminate()
        lab.ebb("down", home=second)
    assert lab.until(lambda: [row["ready"] for row in lab.json("get", "controllers")] == [True], 15)

    lab.ebb("down")
    drop_marks(lab.root)
    lab.children.append(up := subprocess.Popen([EBB, "--home", lab.home, "up"], env=lab.env))
    lab.until(lambda: up.poll() is not None, 40)
    lab.figure = f"after the reboot, `ebb up` exited {up.poll()}"
    lab.expect(up.poll() == 0, "`ebb up` succeeds within 40 s of the reboot")
