#!/usr/bin/env python3
"""A conversion with a lost store ends once a person confirms its list (docs/upgrades.md). A host that calls from another address than it
advertises "needs a join token" (CHANGELOG.md).

Three hosts of 735e710f each advertise a second address. The store is lost, and the list, which names all three, is confirmed. If the
conversion doesn't end, the hosts are given a join token, and it must end then. With --control each advertises its only address.
"""

import re

import harness
from harness import *
from machines import CONTROL_IP, Machines

OLD, HOSTS, URL = os.path.abspath(os.environ["EBB_SHARED_TOKEN"]), ["a-1", "b-1", "c-1"], f"https://{CONTROL_IP}:7400"
UP = ["up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400"]
with Lab() as lab:
    signal.alarm(280)
    machines, harness.EBB = Machines(lab), OLD

    def agent(n, host, program):
        ip = f"10.9.0.{n + (2 if '--control' in sys.argv else 100)}"
        flags = ["--token-file", lab.root / host / "given", "--name", host, "--zone", host[0], "--advertise", ip]
        return machines.start(host, "agent", "--join", URL, *flags, program=program)

    lab.ebb(*UP)
    for n, host in enumerate(HOSTS):
        shutil.copy(lab.home / "token", machines.add(host) / "given")
        subprocess.run([*machines.entries[host], *f"ip address add 10.9.0.{n + 100}/24 dev own".split()], check=True)
        agent(n, host, OLD)
    lab.until(lambda: len(lab.get("hosts")) == 3, 20)
    lab.create(members=3, coordinators=3)
    time.sleep(2)
    for home in lab.homes:
        lab.ebb("down", home=home, check=False)
    if not os.environ.get("KEPT"):
        (lab.home / "orchestrator" / "store.redb").unlink()
    harness.EBB = EBB
    started = [machines.start(host, "up", "--convert") for host in HOSTS]

    def tell(done):
        lab.say(f"exit {done.returncode}: {(done.stdout + done.stderr)[-600:]}")
        return done

    done = tell(lab.ebb(*UP, "--convert", check=False))
    code = [word for it in re.findall(r"--confirm (\w+)", done.stderr) for word in ("--confirm", it)]
    done = tell(lab.ebb(*UP, "--convert", *code, check=False))
    lab.expect(not done.returncode, "the confirmed conversion ends")
    ready = lambda: sum(it["ready"] for it in lab.get("hosts").values())
    if done.returncode:
        lab.say((lab.root / "c-1.log").read_text()[-600:])
        made = tell(lab.ebb("token", "create", "hosts", "--role", "join", check=False))
        for kind, token in [("a join token", made.stdout), ("the home's token", (lab.home / "token").read_text())]:
            if not token.strip():
                continue
            for n, host in enumerate(HOSTS):
                lab.ebb("down", home=lab.root / host, check=False)
                (lab.root / host / "given").write_text(token)
                agent(n, host, EBB)
            has_helped = lab.until(lambda: ready() == 3, 15)
            lab.say(f"with {kind}: {has_helped}; " + (lab.root / "c-1.log").read_text()[-500:])
            if has_helped:
                break
        lab.expect(has_helped, "a token lets the hosts join")
    lab.converges(15)
    lab.figure = f"{ready()} of 3 hosts are ready"
