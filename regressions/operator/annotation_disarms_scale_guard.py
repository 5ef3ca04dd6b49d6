#!/usr/bin/env python3
"""docs/spec.md: "`apply` refuses a file that would put back a value which a scale has replaced."

A cluster is created from a file with 10 members, and scaled to 25. The file is then refused. It must still be refused after an
edit of the live object that leaves the size alone, such as `kubectl annotate`, `label` or `patch`.

--control leaves the edit out. Needs kubectl ($KUBECTL).
"""

from harness import *

with Lab() as lab:
    lab.start(members=10, mib=2)
    (lab.root / "kubeconfig").write_text(lab.ebb("kubeconfig").stdout)
    kubectl = [
        os.environ.get("KUBECTL", "kubectl"),
        "--kubeconfig",
        lab.root / "kubeconfig",
        "--cache-dir",
        lab.root / "cache",
    ]
    edits = [
        ["annotate", "cluster", "db", "note=peak-season"],
        ["label", "cluster", "db", "tier=gold"],
        ["patch", "cluster", "db", "--type", "merge", "-p", '{"spec":{"replaceAfter":"10m"}}'],
    ]
    for edit in edits:
        lab.scale(25)
        lab.converges(40, 25)
        apply = lambda: lab.ebb("apply", "-f", "-", stdin=lab.spec(members=10), check=False).returncode
        assert apply() == 3
        if "--control" not in sys.argv:
            subprocess.run([*kubectl, *edit], check=True)
        code = apply()
        lab.ebb("wait", "db", "--timeout", "40s")
        lab.expect(
            code == 3, f"the old file is refused after `kubectl {edit[0]}` (exit {code}, {len(lab.members())} members)"
        )
    lab.figure = f"{sum('destroyed' in stages for stages in lab.stages().values())} volumes destroyed"
