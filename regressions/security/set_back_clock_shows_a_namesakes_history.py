#!/usr/bin/env python3
"""A token with a selector sees only matching clusters (docs/security.md), and clocks may jump. Needs cc.

A gold cluster is made and destroyed while the control machine's clock is an hour fast. The clock is put right, and a token for
`tier=silver` creates a cluster of the same name. It must get none of the gold one's audit and events. --control has a true clock.
"""

import struct

from harness import *


def apply(name, tier, home=None):
    manifest = json.loads(lab.spec(name, members=3, coordinators=3))
    manifest["metadata"]["labels"] = {"tier": tier}
    lab.ebb("apply", "-f", "-", stdin=json.dumps(manifest), home=home, check=not home)


with Lab() as lab:
    lab.homes[0] = lab.home = lab.root / "hosts" / "control"
    clock = os.open(lab.root / "control", os.O_RDWR | os.O_CREAT)
    os.pwrite(clock, struct.pack("q", 0), 0)
    source = pathlib.Path(sys.modules["harness"].__file__).with_name("time_of_day.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-DEVERY_ROLE", "-o", lab.root / "clock.so", source], check=True)
    plain, lab.env = lab.env, lab.env | {"LD_PRELOAD": str(lab.root / "clock.so"), "CLOCKS": str(lab.root)}
    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
    lab.env = plain
    for number, host in enumerate(["a-1", "b-1", "c-1"], 2):
        lab.agent(host, host, host[0], f"127.0.0.{number}")
    assert lab.until(lambda: len(lab.get("hosts")) == 3, 20)
    os.pwrite(clock, struct.pack("q", 0 if "--control" in sys.argv else 3600), 0)
    apply("db", "gold")
    lab.ebb("wait", "db", "--timeout", "40s")
    lab.ebb("endpoint", "db")
    lab.ebb("user", "add", "db", "gold-partner")
    lab.ebb("backup", "create", "db", "--to", f"file://{lab.root}/gold-archive")
    lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
    os.pwrite(clock, struct.pack("q", 0), 0)

    ana, address = lab.root / "ana", (lab.home / "orchestrator" / "address").read_text().strip()
    (lab.root / "token").write_text(lab.ebb("token", "create", "ana", "--role", "operator", "-l", "tier=silver").stdout)
    lab.ebb("connect", f"https://{address}", "--token-file", lab.root / "token", home=ana)
    apply("db", "silver", ana)
    seen = [
        line for verb in ("audit", "events") for line in lab.ebb(verb, home=ana).stdout.splitlines() if "gold-" in line
    ]
    lab.say("\n".join(["it sees:", *seen]))
    lab.expect(not seen, "the token sees neither the gold cluster's users nor where its backup is")
    lab.figure = f"{len(seen)} such lines"
