#!/usr/bin/env python3
"""An admin's token begins a rollout that takes two clusters' protection away. It expires, and is then revoked before the second's turn.

With `REISSUE=1` it is revoked while valid, its name is given to a new token, and an operator, who may not weaken protection, resumes.

Rollouts "halt if it is revoked", "and whoever resumes one takes it over" (docs/security.md). With `--control` the token neither
expires nor gets a namesake.
"""

from harness import *

IS_CONTROL, REISSUES = "--control" in sys.argv, "REISSUE" in os.environ


def laptop(name, role, *flags):
    (token := lab.root / f"{name}.token").write_text(lab.ebb("token", "create", name, "--role", role, *flags).stdout)
    address = (lab.home / "orchestrator" / "address").read_text().strip()
    lab.ebb("connect", f"https://{address}", "--token-file", token, home=lab.root / name)
    return lab.root / name


def is_protected():
    return bool(lab.get("clusters")["db"]["spec"].get("deletionProtection"))


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    for name in "first", "db":
        lab.create(name, members=3, coordinators=3, deletionProtection=True)
    expires = not (IS_CONTROL or REISSUES)
    olga, lee = laptop("olga", "operator"), laptop("lee", "admin", "--ttl", "5s" if expires else "1h")
    file = "\n---\n".join(lab.spec(name, members=3, coordinators=3) for name in ("first", "db"))
    lab.ebb("apply", "-f", "-", "--at-once", "1", "--soak", "15s", stdin=file, home=lee)
    if expires:
        assert lab.until(lambda: lab.ebb("get", "hosts", home=lee, check=False).returncode == 3, 10)
        time.sleep(2)
    lab.say(lab.ebb("token", "revoke", "lee").stdout)
    assert is_protected()
    if REISSUES:
        lab.ebb("token", "create", "lee2" if IS_CONTROL else "lee", "--role", "admin")
        lab.say(lab.ebb("resume", "rollout-1", home=olga).stdout)
    lab.say(lab.ebb("wait", "rollout-1", "--timeout", "45s", check=False).stderr)
    lab.say(lab.ebb("events", "db").stdout[-500:])
    lab.expect(is_protected(), "a revoked token's rollout weakens no further cluster")
    lab.figure = f"protected: {is_protected()}"
