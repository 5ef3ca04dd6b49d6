#!/usr/bin/env python3
# Expected to fail
"""On a keeper that has no member of the cluster, `records.json` is edited by hand: no `deletionProtection`, a higher serial
and no checksum. Its agent restarts. The host is then stopped and forgotten.

A host's identity acts only for that host, so the cluster must be as the admin left it. With `--control` only the checksum goes.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, deletionProtection=True)
    agent, is_up = lab.agent("far", "d-1", "d"), lambda: lab.get("hosts").get("d-1", {}).get("ready")
    file = agent.home / "hosts" / "d-1" / "records.json"
    assert lab.until(lambda: file.exists() and "byName" in file.read_text(), 20)
    lab.ebb("down", home=agent.home)

    kept = json.loads(file.read_text())
    del kept["checksum"]
    for record in kept["records"] if "--control" not in sys.argv else []:
        if cluster := isinstance(record["subject"], dict) and record["subject"].get("cluster"):
            record["serial"]["sequence"] += 1000
            cluster["spec"]["deletionProtection"] = False
    for copy in file, file.with_suffix(".spare"):
        copy.write_text(json.dumps(kept))
    lab.agent("far", "d-1", "d")
    time.sleep(10)
    lab.ebb("down", home=agent.home)
    lab.until(lambda: not is_up(), 20)
    lab.ebb("forget", "d-1")

    is_protected = bool(lab.get("clusters")["db"]["spec"].get("deletionProtection"))
    lab.say(f"the audit has {[row['action'] for row in lab.json('audit')]}")
    lab.expect(is_protected, "the cluster is still protected")
    lab.figure = f"deletionProtection: {is_protected}"
