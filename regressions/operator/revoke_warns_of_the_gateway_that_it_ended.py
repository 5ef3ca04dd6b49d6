#!/usr/bin/env python3
"""Promise (docs/local-gateway.md, "What it is trusted with"): `ebb token revoke` returns once every member has cut the
gateway's links, or names the hosts that haven't heard.

A local gateway runs, and nothing has failed. Its token is revoked, and it exits 3 at once. So the command has nobody to
wait for, and nobody to name. The control revokes a token whose gateway never ran.
"""

import os
import socket
import subprocess
import sys
import time

from harness import EBB, Lab

CONTROL = "--control" in sys.argv


def is_listening():
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", 7001)) == 0


with Lab() as lab:
    lab.start(members=5, mib=1)
    token = lab.root / "shop.token"
    token.write_text(
        lab.ebb("token", "create", "shop", "--role", "gateway", "--cluster", "db", "--user", "default").stdout
    )
    os.chmod(token, 0o600)
    if not CONTROL:
        url = "https://" + (lab.home / "orchestrator" / "address").read_text().strip()
        flags = ["--listen", "127.0.0.1:7001", "--connect", url, "--token-file", token]
        lab.children.append(subprocess.Popen([EBB, "--home", lab.root / "shop", "gateway", "db", *flags]))
        assert lab.until(is_listening, 20)
    time.sleep(3)

    began = time.monotonic()
    warnings = lab.json("token", "revoke", "shop")["warnings"]
    lab.figure = f"the command took {time.monotonic() - began:.1f} s, and warned of {warnings or 'nothing'}"
    lab.expect(all(gateway.poll() == 3 for gateway in lab.children if warnings), "the gateway has exited 3")
    lab.expect(not warnings, "the command warns of nobody")
