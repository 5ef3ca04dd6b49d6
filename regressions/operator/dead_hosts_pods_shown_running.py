#!/usr/bin/env python3
"""docs/cli.md: "A `pid` is null while its process isn't running or isn't heard from."

A host is lost with its member. Once `ebb get hosts` shows it as not ready, `ebb get pods` must give that pod no pid, and `kubectl`
must not call it ready.

--control keeps the member down on a host that stays up. Needs kubectl ($KUBECTL).
"""

from harness import *

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=15)
    (lab.root / "kubeconfig").write_text(lab.ebb("kubeconfig").stdout)
    kubectl = [
        os.environ.get("KUBECTL", "kubectl"),
        "--kubeconfig",
        lab.root / "kubeconfig",
        "--cache-dir",
        lab.root / "cache",
    ]
    member = next(name for name, row in lab.members().items() if row["host"] == "c-1")
    lab.ebb("chaos", "down", member if "--control" in sys.argv else "c-1")
    time.sleep(15)
    pid = lab.get("pods")[member]["pid"]
    row = subprocess.run(
        [*kubectl, "get", "pod", member, "--no-headers"], capture_output=True, text=True
    ).stdout.split()
    lab.say(
        f"host ready: {lab.get('hosts')['c-1']['ready']}; member up: {lab.members()[member]['up']}; pid {pid}; kubectl: {row}"
    )
    lab.expect(pid is None, "the dead member has no pid")
    lab.expect(row[1] != "1/1", "kubectl doesn't call it ready")
    lab.figure = f"pid {pid}, kubectl says {row[1:3]}"
