#!/usr/bin/env python3
"""A config that members can't start with is rolled back. Later a host is retired, as in the runbook.

The retirement works, so `ebb wait --all` must exit 0, as it does after a later `scale` or `replace`.
With `--control` no bad config comes first.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=10)
    if "--control" not in sys.argv:
        lab.ebb("apply", "-f", "-", stdin=lab.spec(members=10, config={"cacheSize": "900TiB"}))
        lab.expect(lab.ebb("wait", "db", "--timeout", "40s", check=False).returncode == 1, "the config is rolled back")
    lab.ebb("retire", "c-1")
    waited = lab.ebb("wait", "--all", "--timeout", "40s", check=False)
    lab.show()
    lab.expect(all(it["host"] != "c-1" for it in lab.get("volumes").values()), "no volume is left on c-1")
    lab.expect(waited.returncode == 0, f"`wait` exits 0 (it exits {waited.returncode})")
    lab.figure = f"`wait` exits {waited.returncode} after the retirement"
