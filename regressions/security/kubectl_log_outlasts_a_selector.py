#!/usr/bin/env python3
"""A token for `tier=silver` follows a member's log with `kubectl logs -f`. The cluster is then labelled `tier=gold`.

Such a token "sees only the clusters with those labels" (docs/security.md). With `--control` it uses `ebb logs -f`.
"""

from harness import *


def label(tier):
    manifest = json.loads(lab.spec(members=3, coordinators=3, config={"logLevel": "debug"}))
    manifest["metadata"]["labels"] = {"tier": tier}
    lab.ebb("apply", "-f", "-", stdin=json.dumps(manifest))
    lab.ebb("wait", "db")


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    label("silver")
    laptop, token, config, output = (lab.root / name for name in ("laptop", "token", "kubeconfig", "output"))
    token.write_text(lab.ebb("token", "create", "lee", "--role", "viewer", "-l", "tier=silver").stdout)
    address = (lab.home / "orchestrator" / "address").read_text().strip()
    lab.ebb("connect", f"https://{address}", "--token-file", token, home=laptop)
    config.write_text(lab.ebb("kubeconfig", home=laptop).stdout)
    kubectl = ["kubectl", "--kubeconfig", config, "--cache-dir", lab.root / "cache"]
    program = [EBB, "--home", laptop] if "--control" in sys.argv else kubectl
    lab.children.append(subprocess.Popen([*program, "logs", "-f", "db-1"], stdout=output.open("w")))
    assert lab.until(lambda: output.stat().st_size, 20)

    label("gold")
    time.sleep(3)
    before = output.stat().st_size
    lab.ebb("delete", "pods", "db-2")
    time.sleep(5)
    more = output.stat().st_size - before
    lab.expect(not more, "the token reads no more of the log")
    lab.figure = f"it read {more} bytes that were logged after its right had ended"
