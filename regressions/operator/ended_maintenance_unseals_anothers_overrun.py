#!/usr/bin/env python3
"""Ana is told that a host is safe to stop, and her maintenance runs out before she stops it. Bob takes his own there, and ends it.

"The host stays sealed until it has restarted, or you run `ebb maintenance HOST --for 0s`", and "`--for 0s` ends yours"
(docs/cli.md). With --control Bob does nothing.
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
    time.sleep(6)
    assert lab.until(lambda: lab.get("hosts")["a-1"]["safeToStop"], 10)
    if "--control" not in sys.argv:
        lab.ebb("maintenance", "a-1", "--for", "30m", home=bob)
        ended = lab.ebb("maintenance", "a-1", "--for", "0s", home=bob)
        lab.say(ended.stdout + ended.stderr)
    time.sleep(3)
    stays = lab.expect(lab.until(lambda: lab.get("hosts")["a-1"]["safeToStop"], 5), "a-1 stays safe to stop for Ana")
    lab.ebb("maintenance", "b-1", "--for", "10m", home=bob, check=False)
    both = not lab.ebb("wait", "--hosts", "b-1", "--timeout", "15s", home=bob, check=False).returncode
    lab.expect(not both, "b-1 isn't called safe to stop, since the cluster can't do without both")
    lab.figure = f"a-1 stays sealed: {stays}, and b-1 is called safe too: {both}"
