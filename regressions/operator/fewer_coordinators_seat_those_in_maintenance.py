#!/usr/bin/env python3
"""Two of 5 coordinators are on hosts in maintenance, which Ebb allows without `--force`. The spec then goes to 3
coordinators, and the two hosts are stopped, as their maintenance said that they would be.

Ebb refuses maintenance that takes out half of the coordinators, so it must not bring that about itself while three
other coordinators are at hand: the database must stay up. With `--control` the spec keeps its 5 coordinators.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=10)
    members = lab.members()
    hosts = [members[name]["host"] for name in lab.status()["coordinators"][:2]]
    lab.ebb("maintenance", *hosts, "--for", "30m")
    if not control:
        done = lab.ebb("apply", "-f", "-", stdin=lab.spec(members=10, coordinators=3), check=False)
        lab.say(f"apply exits {done.returncode}\n{done.stdout}{done.stderr}")
    lab.converges(20)
    lab.say(f"in maintenance: {hosts}; coordinators on {[members[it]['host'] for it in lab.status()['coordinators']]}")
    lab.ebb("chaos", "down", *hosts)
    time.sleep(10)
    lab.show()
    client = Client(lab.url, 1)
    written = sum(client.call("SET", f"probe:{number}", 1) == "OK" for number in range(20))
    lab.expect(lab.status()["state"] not in ("down", "unreachable"), "the database is up")
    lab.expect(written == 20, f"every write is taken ({written} of 20)")
    lab.figure = f"{written} of 20 writes taken during the maintenance"
    lab.ebb("chaos", "heal")
