#!/usr/bin/env python3
"""A token is revoked. The control machine then goes back to before that, as a snapshot of its blocks would take it, and boots while
its hosts are away.

The token must read nothing. With `--control` only the store goes back.
"""

from backups import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    store, laptop, token = lab.home / "orchestrator" / "store.redb", lab.root / "laptop", lab.root / "token"
    token.touch(0o600)
    token.write_text(lab.ebb("token", "create", "leaver", "--role", "viewer").stdout)
    lab.ebb("connect", "https://" + store.with_name("address").read_text().strip(), "--token-file", token, home=laptop)
    lab.ebb("down")
    stamps = lambda: sorted(lab.home.glob("*/stamp-*"))
    old_store, old_stamps = store.read_bytes(), stamps()
    lab.ebb("up")
    lab.ebb("token", "revoke", "leaver")
    lab.ebb("down")

    store.write_bytes(old_store)
    if "--control" not in sys.argv:
        for stamp, old in zip(stamps(), old_stamps, strict=True):
            stamp.rename(old)
        drop_marks(lab.root)
    lab.children.append(subprocess.Popen([EBB, "internal", "orchestrator", lab.home], stderr=subprocess.DEVNULL))
    assert lab.until(lambda: lab.ebb("get", "hosts", check=False).returncode == 0, 20)
    read = lab.ebb("get", "hosts", home=laptop, check=False)
    lab.expect(read.returncode == 3, "the revoked token is refused")
    lab.figure = f"`ebb get hosts` exits {read.returncode}"
