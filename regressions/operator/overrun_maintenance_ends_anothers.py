#!/usr/bin/env python3
"""Ana's maintenance of a host runs out while she still works. Bob then takes his own, and is told that the host is safe to stop.
Ana ends hers with `--for 0s`, as she must after an overrun.

"Each token has a maintenance of its own", and "`--for 0s` ends yours" (docs/cli.md). With `--control` Ana's hasn't run out.
"""

from harness import *

with Lab() as lab:
    url = lab.json("up", "--hosts", "a=1,b=1,c=1,d=1")["url"]
    lab.create(members=4, coordinators=3)
    ana, bob = lab.root / "ana", lab.root / "bob"
    for home in (ana, bob):
        (token := lab.root / "token").write_text(lab.ebb("token", "create", home.name, "--role", "operator").stdout)
        lab.ebb("connect", url, "--token-file", token, home=home)

    lab.ebb("maintenance", "a-1", "--for", "10m" if "--control" in sys.argv else "5s", home=ana)
    lab.ebb("wait", "--hosts", "a-1", "--timeout", "40s", home=ana)
    time.sleep(6)
    lab.ebb("maintenance", "a-1", "--for", "30m", home=bob)
    lab.ebb("wait", "--hosts", "a-1", "--timeout", "40s", home=bob)
    ended = lab.ebb("maintenance", "a-1", "--for", "0s", home=ana)
    lab.say(ended.stdout + ended.stderr)
    stays = lab.expect(lab.get("hosts")["a-1"]["safeToStop"], "a-1 stays safe to stop for Bob")
    code = lab.ebb("maintenance", "b-1", "--for", "10m", home=ana, check=False).returncode
    lab.expect(code == 3, "Ana's next host is refused, since the cluster can't do without both")
    lab.figure = f"Bob's maintenance stands: {stays}, and a maintenance of b-1 exited {code}"
