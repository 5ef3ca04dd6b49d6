#!/usr/bin/env python3
"""`RolledBack` is true when the newest config was undone, and `kubectl wait` then fails (docs/kubectl.md).

A config that no member can start with is rolled back. Then a tool runs `kubectl annotate`, which says nothing of the spec,
while a deploy job waits for `Settled`. With --control there is no annotation. Needs kubectl.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5)
    (lab.root / "config").write_text(lab.ebb("kubeconfig").stdout)
    KUBECTL = ["kubectl", "--kubeconfig", lab.root / "config", "--cache-dir", lab.root / "cache"]
    kubectl = lambda *words: subprocess.run([*KUBECTL, *words], check=True, capture_output=True, text=True).stdout
    rolled_back = lambda: kubectl(
        "get", "cluster", "db", "-o", 'jsonpath={.status.conditions[?(@.type=="RolledBack")].status}'
    )
    kubectl("patch", "cluster", "db", "--type", "merge", "-p", '{"spec":{"config":{"cacheSize":"1000TiB"}}}')
    job = subprocess.Popen([*KUBECTL, "wait", "cluster", "db", "--for", "condition=Settled", "--timeout", "20s"])
    lab.children.append(job)
    lab.expect(lab.until(lambda: rolled_back() == "True", 15), "the config is rolled back")
    if "--control" not in sys.argv:
        kubectl("annotate", "cluster", "db", "seen-by=inventory")
    code, after, wait = job.wait(), rolled_back(), lab.ebb("wait", "db", check=False).returncode
    lab.figure = f"the job's kubectl wait exited {code}, RolledBack is {after}, and ebb wait exits {wait}"
    lab.expect(code != 0 and after == "True", "the undone config is not reported as a success")
