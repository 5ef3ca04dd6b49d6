#!/usr/bin/env python3
# Expected to fail
"""A machine with no volumes is switched off and forgotten in staging, and joins production with a join token.

Production must gain no host or cluster of staging's, must keep its tokens, and must still save and carry out a request.
Refusing the machine is fine. With `--retired` it is retired first. With `--control` its home is wiped before it joins.
"""

from harness import *

with Lab() as lab:
    staging, machine = lab.root / "staging", lab.root / "machine"
    lab.homes += [staging, machine]

    def join(home, zone):
        (token := lab.root / f"{home.name}.token").touch(0o600)
        token.write_text(lab.ebb("token", "create", home.name, "--role", "join", home=home).stdout)
        url = "https://" + (home / "orchestrator" / "address").read_text().strip()
        flags = ["--join", url, "--token-file", token, "--name", "spare", "--zone", zone]
        lab.children.append(subprocess.Popen([EBB, "--home", machine, "agent", *flags], stderr=subprocess.DEVNULL))
        hosts = lambda: json.loads(lab.ebb("get", "hosts", "-o", "json", home=home).stdout)
        return lab.until(lambda: any(it["name"] == "spare" and it["ready"] for it in hosts()), 15)

    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    lab.ebb("token", "create", "ana", "--role", "operator")
    time.sleep(2)

    lab.ebb("up", "--hosts", "x=1,y=1,z=1", home=staging)
    lab.ebb("apply", "-f", "-", stdin=lab.spec("scratch", members=3, coordinators=3), home=staging)
    lab.ebb("wait", "scratch", home=staging)
    assert join(staging, "w")
    lab.ebb("token", "create", "ana", "--role", "operator", home=staging)
    lab.ebb("token", "revoke", "ana", home=staging)
    time.sleep(2)
    if "--retired" in sys.argv:
        lab.ebb("retire", "spare", home=staging)
        lab.ebb("wait", "--hosts", "spare", home=staging)
        time.sleep(3)
    lab.ebb("down", home=machine)
    assert lab.until(lambda: lab.ebb("forget", "spare", home=staging, check=False).returncode == 0, 20, 1)
    assert not list(machine.glob("hosts/*/volumes/*/data"))
    lab.ebb("down", home=staging)
    if "--control" in sys.argv:
        shutil.rmtree(machine)

    lab.say(f"production takes the machine: {bool(join(lab.home, 'a'))}")
    time.sleep(8)
    ghosts = sorted({*lab.get("hosts"), *lab.get("clusters")} - {"a-1", "b-1", "c-1", "spare", "db"})
    lab.expect(not ghosts, f"production lists nothing of staging's {ghosts or ''}")
    lab.expect("ana" in lab.get("tokens"), "production's token ana stands")
    grown = lab.ebb("scale", "db", "--zones", "a=2,b=1,c=1", check=False)
    lab.expect(grown.returncode == 0, f"a growth is saved {grown.stderr.strip()}")
    lab.converges(40, 4)
    lab.figure = f"{len(ghosts)} of staging's hosts and clusters, and the growth exited {grown.returncode}"
