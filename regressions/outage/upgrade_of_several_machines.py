#!/usr/bin/env python3
"""An earlier release's three control machines and three hosts come up by the changelog's steps, each with an identity of its own.

The old token leaves the hosts, adds no host, and works for commands until it is revoked. EBB_SHARED_TOKEN is that release. One that
has only one controller needs CONTROLLERS=1.
"""

import harness
from harness import *
from machines import CONTROL_IP, Machines

OLD, HOSTS = os.path.abspath(os.environ["EBB_SHARED_TOKEN"]), ["a-1", "b-1", "c-1"]
OTHERS = [f"control-{number}" for number in range(2, int(os.environ.get("CONTROLLERS", 3)) + 1)]
URL = f"https://{CONTROL_IP}:7400"

with Lab() as lab:
    machines, laptop, harness.EBB = Machines(lab), lab.root / "laptop", OLD
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    token = shutil.copy(lab.home / "token", lab.root / "token")
    join = ["up", "--join", URL, "--token-file", token]
    for name in OTHERS:
        machines.add(name)
        lab.expect(machines.start(name, *join, program=OLD).wait() == 0, f"{name} joins")
    for name in HOSTS:
        shutil.copy(token, machines.add(name))
        machines.agent(name, OLD)
    lab.ebb("connect", URL, "--token-file", token, home=laptop)
    lab.until(lambda: len(lab.get("hosts")) == len(HOSTS), 20)
    lab.create(members=3, coordinators=3)
    lab.load(1)
    lab.create("stopped", members=3, coordinators=3)
    passwords = [Client(lab.json("endpoint", name)["url"]).password for name in ("db", "stopped")]
    lab.ebb("delete", "cluster", "stopped")
    for home in lab.homes:
        lab.ebb("down", home=home)

    harness.EBB = EBB
    # The one that makes the new authority comes last.
    others = [machines.start(name, *join, "--convert") for name in OTHERS]
    lab.expect(machines.agent(HOSTS[0]).wait() == 3, "a host without stamps needs the flag too")
    time.sleep(1)
    machines.convert(HOSTS, "up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    lab.expect(all(other.wait() == 0 for other in others), "every control machine comes up")
    lab.converges(60)
    recoveries = {(home / "recovery").read_text() for home in [lab.home, *(lab.root / name for name in OTHERS)]}
    lab.expect(len(recoveries) == 1, "they have one authority")
    secret = token.read_text().split()[1]
    holders = subprocess.run(["grep", "-rlF", secret, *(lab.root / name for name in HOSTS)], capture_output=True)
    lab.expect(not holders.stdout, f"no host has the old token {holders.stdout.decode()}")
    search = ["grep", "-rlsF", "\n".join(passwords), *(lab.root / name for name in HOSTS)]
    holders = lambda: subprocess.run(search, capture_output=True, text=True).stdout
    lab.expect(lab.until(lambda: not holders(), 5), f"nor a password {holders()}")

    lab.expect("token revoke" in lab.ebb("status", "db", home=laptop).stdout, "it works, and status urges its end")
    for name in "d-1", "again":
        shutil.copy(token, machines.add(name))
    lab.expect(machines.agent("d-1").wait() != 0, "it adds no host")
    flags = ["--join", URL, "--token-file", token, "--name", "a-1", "--zone", "a"]
    lab.expect(machines.start("again", "agent", *flags).wait() != 0, "it gives a host no second identity")
    machines.add("control-4")
    lab.expect(machines.start("control-4", *join).wait() == 3, "it adds no controller")
    lab.ebb("token", "revoke", "shared")
    lab.expect(lab.ebb("status", "db", home=laptop, check=False).returncode != 0, "it can be revoked")
    token.unlink()
    for name in OTHERS:
        lab.ebb("down", home=lab.root / name)
        lab.expect(machines.start(name, *join).wait() == 0, f"{name} starts with the same flags once the file is gone")
    lab.figure = f"{len(OTHERS) + 1} controllers and {len(HOSTS)} hosts"
