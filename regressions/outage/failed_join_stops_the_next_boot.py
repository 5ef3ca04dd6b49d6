#!/usr/bin/env python3
# Expected to fail
"""`ebb up --join` fails, because the new machine's firewall lets nothing in, and the admin gives that machine up. The
first controller goes on alone, and nothing warns of anything. Later its machine reboots.

Machines may reboot at any time, so `ebb up` must bring the orchestrator and its hosts back. With `--control` nobody tries to join.
"""

from backups import *

FIREWALL = """table inet wall { chain input { type filter hook input priority 0;
ip daddr 127.0.0.2 tcp dport 7400 reject with tcp reset; }; }"""

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400", mib=1, members=3, coordinators=3, shards=4)
    if "--control" not in sys.argv:
        subprocess.run(["nft", "-f", "-"], input=FIREWALL, text=True, check=True)
        lab.homes.append(second := lab.root / "second")
        flags = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token", "--advertise", "127.0.0.2"]
        lab.children.append(join := subprocess.Popen([EBB, "--home", second, "up", *flags], env=lab.env))
        # Left alone, it exits 1 after a minute, with the same outcome.
        lab.until(lambda: join.poll() is not None, 10)
        join.terminate()
        assert join.wait()
        lab.ebb("down", home=second)
    assert lab.until(lambda: [row["ready"] for row in lab.json("get", "controllers")] == [True], 15)
    lab.say(lab.ebb("get", "controllers").stdout + "warnings: " + repr(lab.ebb("status", "db").stderr))
    lab.ebb("pause", "db")
    lab.ebb("resume", "db")

    lab.ebb("down")
    drop_marks(lab.root)
    lab.children.append(subprocess.Popen([EBB, "--home", lab.home, "up"], env=lab.env))
    lab.until(lambda: lab.children[-1].poll() is not None, 40)
    lab.expect(lab.children[-1].poll() == 0, "`ebb up` succeeds within 40 s of the reboot")
    done = lab.ebb("get", "hosts", check=False)
    lab.expect(done.returncode == 0, f"the orchestrator answers {done.stderr}")
    lab.figure = f"after the reboot, `ebb get hosts` exited {done.returncode}"
