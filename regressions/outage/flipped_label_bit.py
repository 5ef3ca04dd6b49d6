#!/usr/bin/env python3
"""One bit flips in one volume's `label.json` while its host is down.

By default it is in the member's number, which becomes that of a member that was removed earlier; the store is intact. With
`--password` it is in the password, the store is lost too, and this host is the first to join.

One bad bit on one disk must be noticed, and the cluster must converge and serve. With `--control` no bit flips.
"""

import re

from harness import *

control, in_password = "--control" in sys.argv, "--password" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=2, members=5)
    lab.ebb("replace", "db", "db-3")
    lab.converges(30, 5)
    volume = lab.get("volumes")["db-1"]
    label = pathlib.Path(volume["path"], "label.json")
    lab.ebb("down")
    text = bytearray(label.read_bytes())
    at = re.search(rb'"password": "[^b-x]*([b-x])' if in_password else rb'"member": (1)', text).start(1)
    text[at] ^= 0 if control else 1 if in_password else 2
    label.write_bytes(text)
    if in_password:
        (lab.home / "orchestrator" / "store.redb").unlink()
        lab.ebb("chaos", "down", "b", "c", "d", "e")
    lab.say("ebb up: " + lab.ebb("up", check=False).stderr)
    if in_password:
        lab.ebb("chaos", "heal")
    time.sleep(8)
    lab.expect(lab.json("endpoint", "db")["url"] == lab.url, "the endpoint and password are the same")
    lab.ebb("up", check=False)
    lab.expect(lab.get("hosts")[volume["host"]]["ready"], "the host is ready")
    lab.expect(label.exists(), "the volume's folder is there")
    lab.converges(15, 5)
    log = (lab.home / "hosts" / volume["host"] / "log").read_text()
    lab.say(log[-700:])
    lab.say("\n".join(lab.ebb("events").stdout.splitlines()[-5:]))
    lab.figure = f"the agent panicked {log.count('panicked')} times"
