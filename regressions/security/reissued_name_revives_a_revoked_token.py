#!/usr/bin/env python3
"""A token's `ebb apply` waits, since one of its two clusters doesn't answer. Meanwhile an admin replaces that token as Ebb advises:
revokes it, and creates another with its name.

"A right is judged at the moment when the command takes effect" (docs/security.md), so the command must change nothing.
With `--control` the new token has another name.

The command waits for only a second. If the admin misses that, the audit shows it, and the scene is set again.
"""

from harness import *

SMALL = {"members": 3, "coordinators": 3}
GUARDED = {**SMALL, "deletionProtection": True, "tls": {"clients": "required"}}


def replace_token_in_mid_apply(name):
    """Returns whether the command was still waiting when the new token existed."""
    job, token, ends = lab.root / name, lab.root / "token", []
    token.write_text(lab.ebb("token", "create", name, "--role", "admin").stdout)
    lab.ebb("connect", f"https://{address}", "--token-file", token, home=job)
    before = len(lab.json("audit"))
    for pid in hung:
        os.kill(pid, signal.SIGSTOP)

    file = lab.spec("db", **SMALL) + "\n---\n" + lab.spec("other", **SMALL)
    apply = lambda: ends.append(lab.ebb("apply", "-f", "-", stdin=file, home=job, check=False))
    (deployer := threading.Thread(target=apply)).start()
    time.sleep(0.3)
    lab.ebb("token", "revoke", name)
    lab.ebb("token", "create", f"{name}-2" if "--control" in sys.argv else name, "--role", "admin")
    was_waiting = not ends
    deployer.join()
    for pid in hung:
        os.kill(pid, signal.SIGCONT)

    rows = [(row["who"], row["action"], row["outcome"]) for row in lab.json("audit")[before:]]
    lab.say(str(rows))
    if rows[0][0] == name and rows[0][2] == "ok":
        lab.say("the command took effect before the revocation")
        lab.create("db", **GUARDED)
        return False
    is_protected = bool(lab.get("clusters")["db"]["spec"].get("deletionProtection"))
    lab.expect(ends[0].returncode != 0 and is_protected, "the revoked token lifts no protection")
    lab.figure = f"the command of {name} exited {ends[0].returncode}; protected: {is_protected}"
    return was_waiting


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create("db", **GUARDED)
    lab.create("other", **SMALL)
    address = (lab.home / "orchestrator" / "address").read_text().strip()
    hung = [pod["pid"] for pod in lab.get("pods").values() if pod["cluster"] == "other"]
    for number in range(1, 21):
        if replace_token_in_mid_apply(f"deploy-{number}") or lab.failures:
            break
        lab.ebb("wait", "other", "--timeout", "40s")
    else:
        raise RuntimeError("the admin always missed the wait, so this run shows nothing")
