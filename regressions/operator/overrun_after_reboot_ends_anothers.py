#!/usr/bin/env python3
"""Ana reboots a host in her maintenance, which runs out before she ends it. Bob takes his own, and is told that the host is safe to stop.
Ana ends hers with `--for 0s`.

"Each token has a maintenance of its own", and "`--for 0s` ends yours" (docs/cli.md). With `--control` Ana doesn't reboot the host.
"""

from harness import *

with Lab() as lab:
    url = lab.json("up", "--hosts", "a=1,b=1,c=1,d=1")["url"]
    lab.create(members=4, coordinators=3)
    ana, bob = lab.root / "ana", lab.root / "bob"
    for home in (ana, bob):
        (token := lab.root / "token").write_text(lab.ebb("token", "create", home.name, "--role", "operator").stdout)
        lab.ebb("connect", url, "--token-file", token, home=home)

    lab.ebb("maintenance", "a-1", "--for", "5s", home=ana)
    lab.ebb("wait", "--hosts", "a-1", "--timeout", "40s", home=ana)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "down", "a-1")
    time.sleep(6)
    if "--control" not in sys.argv:
        lab.ebb("chaos", "revive", "a-1")
        lab.converges(40)
        time.sleep(3)
    lab.ebb("maintenance", "a-1", "--for", "30m", home=bob)
    lab.ebb("wait", "--hosts", "a-1", "--timeout", "40s", home=bob)
    ended = lab.ebb("maintenance", "a-1", "--for", "0s", home=ana)
    lab.say(ended.stdout + ended.stderr)
    stays = lab.expect(lab.get("hosts")["a-1"]["safeToStop"], "a-1 stays safe to stop for Bob")
    time.sleep(3)
    code = lab.ebb("maintenance", "b-1", "--for", "10m", home=ana, check=False).returncode
    lab.expect(code == 3, "Ana's next host is refused, since the cluster can't do without both")
    lab.figure = f"Bob's maintenance stands: {stays}, and a maintenance of b-1 exited {code}"
