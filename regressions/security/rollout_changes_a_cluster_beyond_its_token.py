#!/usr/bin/env python3
"""An admin's token for `tier=silver` begins a rollout over two silver clusters. Before the second has its turn, it is labelled
`tier=gold`, and the token is revoked. `ONLY=relabel` or `ONLY=revoke` leaves the other out.

Such a token "changes only the clusters with those labels", and "a right is judged at the moment when the command takes effect"
(docs/security.md). With `--control` the token sends the second change by itself at that time, and is denied.
"""

from harness import *

GUARDS = {"deletionProtection": True, "tls": {"clients": "required"}}


def spec(name, tier, **more):
    manifest = json.loads(lab.spec(name, members=3, coordinators=3, **more))
    manifest["metadata"]["labels"] = {"tier": tier}
    return json.dumps(manifest)


with Lab() as lab:
    is_control, only = "--control" in sys.argv, os.environ.get("ONLY")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    for name in "first", "db":
        lab.ebb("apply", "-f", "-", stdin=spec(name, "silver", **GUARDS))
    lab.ebb("wait", "--all", "--timeout", "40s")
    job, token, config = lab.root / "job", lab.root / "token", lab.root / "kubeconfig"
    token.write_text(lab.ebb("token", "create", "lee", "--role", "admin", "-l", "tier=silver").stdout)
    address = (lab.home / "orchestrator" / "address").read_text().strip()
    lab.ebb("connect", f"https://{address}", "--token-file", token, home=job)
    config.write_text(lab.ebb("kubeconfig").stdout)

    file = "\n---\n".join(spec(name, "silver") for name in (["first"] if is_control else ["first", "db"]))
    lab.ebb("apply", "-f", "-", "--at-once", "1", "--soak", "20s", stdin=file, home=job)
    if only != "revoke":
        flags = ["--kubeconfig", config, "--cache-dir", lab.root / "cache"]
        subprocess.run(["kubectl", *flags, "label", "cluster", "db", "tier=gold", "--overwrite"], check=True)
    if only != "relabel":
        lab.ebb("token", "revoke", "lee")
    is_protected = lambda: bool(lab.get("clusters")["db"]["spec"].get("deletionProtection"))
    assert is_protected() and lab.ebb("status", "db", home=job, check=False).returncode == 3
    lab.say(lab.ebb("wait", "rollout-1", "--timeout", "60s", check=False).stdout)
    if is_control:
        lab.ebb("apply", "-f", "-", stdin=spec("db", "silver"), home=job, check=False)

    lab.say(lab.ebb("events", "db").stdout[-700:])
    lab.expect(is_protected(), "a cluster that the token may no longer change keeps its protection")
    lab.figure = f"protected: {is_protected()}, tls: {lab.get('clusters')['db']['spec'].get('tls')}"
