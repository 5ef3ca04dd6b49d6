#!/usr/bin/env python3
"""Three of nine hosts are also controllers. Each has a short maintenance in turn, which runs out with no restart.

No machine is ever down, and six gateways take clients. A new cluster client that tries all three endpoints must get in.
With --control the third host has no maintenance.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
    join = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
    ips = [f"127.0.0.{number}" for number in (1, 2, 3)]
    for machine, zone, ip in zip(["home", "second", "third"], "abc", ips):
        if machine != "home":
            lab.ebb("up", *join, "--advertise", ip, home=lab.root / machine)
        lab.agent(machine, f"{zone}-1", zone, ip)
        for number in (2, 3):
            lab.agent(f"{zone}{number}", f"{zone}-{number}", zone, f"{ip}{number}")
    assert lab.until(lambda: len(lab.get("hosts")) == 9, 30)
    lab.create(members=9, coordinators=3)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])

    def tries():
        return [Client(f"redis://:{url.password}@{ip}:{url.port}").call("SET", "key", "value") for ip in ips]

    assert lab.until(lambda: tries()[0] == "OK", 10)
    time.sleep(3)
    lab.say(f"at first: {tries()}")
    for zone in "ab" if "--control" in sys.argv else "abc":
        lab.say(lab.ebb("maintenance", f"{zone}-1", "--for", "8s").stderr)
        time.sleep(12)
        lab.say(f"after that of {zone}-1: {tries()}")
    lab.expect(lab.until(lambda: "OK" in tries(), 20, 1), "some endpoint lets a new client in")
    lab.show()
    lab.figure = str(tries())
    lab.ebb("maintenance", "a-1", "b-1", "c-1", "--for", "0s")
    lab.expect(lab.until(lambda: tries()[0] == "OK", 20, 1), "`--for 0s` opens the ports again")
