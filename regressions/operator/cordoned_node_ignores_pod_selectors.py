#!/usr/bin/env python3
"""On a cordoned node, kubectl lists and deletes only the pods that its labels select. --control doesn't cordon. Needs kubectl."""

from harness import *


def kubectl(*words):
    flags = ["--kubeconfig", lab.root / "config", "--cache-dir", lab.root / "cache"]
    return subprocess.run(["kubectl", *flags, *words], capture_output=True, text=True)


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    (lab.root / "config").write_text(lab.ebb("kubeconfig").stdout)
    if "--control" not in sys.argv:
        assert kubectl("cordon", "a-1").returncode == 0
    pods = ["pods", "--field-selector", "spec.nodeName=a-1", "-l", "ebb/cluster=db"]
    listed, deleted = kubectl("get", *pods, "-o", "name").stdout.split(), kubectl("delete", *pods)
    lab.figure = f"{listed}, and deleting them exits {deleted.returncode}"
    lab.expect(len(listed) == 1 and not deleted.returncode, "only db's pod is listed, and it can be deleted")
