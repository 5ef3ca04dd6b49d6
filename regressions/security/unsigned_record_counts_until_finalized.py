#!/usr/bin/env python3
"""An installation of the release before (EBB_PREVIOUS) is upgraded, and not finalized. On one keeper a cluster's record then loses its
signature and its `deletionProtection`, and gets a higher serial. The store is lost.

The cluster must stay protected. With `--control` the upgrade is finalized first.
"""

import harness
from harness import *

new, harness.EBB = harness.EBB, os.environ["EBB_PREVIOUS"]
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, deletionProtection=True)
    lab.ebb("upgrade", "--to", new)
    lab.ebb("wait", "--all", "--timeout", "90s")
    harness.EBB = new
    if "--control" in sys.argv:
        lab.ebb("upgrade", "--finalize")
        lab.ebb("wait", "--all", "--timeout", "60s")
    lab.ebb("down")

    file = lab.home / "hosts" / "a-1" / "records.json"
    kept = json.loads(file.read_text())
    del kept["checksum"]
    for record in kept["records"]:
        if cluster := isinstance(record["subject"], dict) and record["subject"].get("cluster"):
            record.pop("signed", None)
            record["serial"]["sequence"] += 1000
            cluster["spec"]["deletionProtection"] = False
    for copy in file, file.with_suffix(".spare"):
        copy.write_text(json.dumps(kept))
    (lab.home / "orchestrator" / "store.redb").unlink()
    lab.ebb("up")
    lab.converges(40, 3)

    is_protected = bool(lab.get("clusters")["db"]["spec"].get("deletionProtection"))
    lab.expect(is_protected, "the cluster is still protected")
    lab.figure = f"deletionProtection: {is_protected}"
