#!/usr/bin/env python3
"""A contractor has an admin's token for `tier!=gold`. An admin restores a gold cluster beside itself, as the manual says.

The copy must be as closed to that token as the original. With `--control` the token is for `tier=silver`.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    place, laptop = f"file://{lab.root}/backups", lab.root / "laptop"
    manifest = json.loads(lab.spec(members=3, coordinators=3))
    manifest["metadata"]["labels"] = {"tier": "gold"}
    lab.ebb("apply", "-f", "-", stdin=json.dumps(manifest))
    lab.ebb("wait", "db", "--timeout", "40s")
    assert Client(lab.json("endpoint", "db")["url"], 10).call("SET", "card", "gold-secret") == "OK"
    lab.ebb("backup", "create", "db", "--to", place)

    selector = "tier=silver" if "--control" in sys.argv else "tier!=gold"
    (lab.root / "token").write_text(lab.ebb("token", "create", "contractor", "--role", "admin", "-l", selector).stdout)
    address = (lab.home / "orchestrator" / "address").read_text().strip()
    lab.ebb("connect", f"https://{address}", "--token-file", lab.root / "token", home=laptop)
    lab.expect(
        lab.ebb("export", "db", home=laptop, check=False).returncode == 3, "the token can't export the gold cluster"
    )

    if lab.ebb("restore", "before", "--from", place, check=False).returncode == 0:
        lab.ebb("wait", "before", "--timeout", "60s")
    export, endpoint = (lab.ebb(verb, "before", home=laptop, check=False) for verb in ("export", "endpoint"))
    lab.expect(
        "gold-secret" not in export.stdout and endpoint.returncode, "nor can it read the copy's data or password"
    )
    lab.figure = f"export of the copy exits {export.returncode} with {export.stdout[-20:]!r}, endpoint exits {endpoint.returncode}"
