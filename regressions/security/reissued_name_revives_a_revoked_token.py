#!/usr/bin/env python3
"""A token's `ebb apply` waits, since one of its two clusters doesn't answer. Meanwhile an admin replaces that token as Ebb advises:
revokes it, and creates another with its name.

"A right is judged at the moment when the command takes effect" (docs/security.md), so the command must change nothing.
With `--control` the new token has another name.
"""

from harness import *

SMALL = {"members": 3, "coordinators": 3}

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create("db", **SMALL, deletionProtection=True, tls={"clients": "required"})
    lab.create("other", **SMALL)
    job, token, ends = lab.root / "job", lab.root / "token", []
    token.write_text(lab.ebb("token", "create", "deploy", "--role", "admin").stdout)
    address = (lab.home / "orchestrator" / "address").read_text().strip()
    lab.ebb("connect", f"https://{address}", "--token-file", token, home=job)
    hung = [pod["pid"] for pod in lab.get("pods").values() if pod["cluster"] == "other"]
    for pid in hung:
        os.kill(pid, signal.SIGSTOP)

    file = lab.spec("db", **SMALL) + "\n---\n" + lab.spec("other", **SMALL)
    apply = lambda: ends.append((lab.ebb("apply", "-f", "-", stdin=file, home=job, check=False), time.monotonic()))
    (deployer := threading.Thread(target=apply)).start()
    time.sleep(0.3)
    lab.ebb("token", "revoke", "deploy")
    revoked = time.monotonic()
    lab.ebb("token", "create", "deploy-2" if "--control" in sys.argv else "deploy", "--role", "admin")
    is_protected = lambda: bool(lab.get("clusters")["db"]["spec"].get("deletionProtection"))
    assert is_protected(), "the apply took effect before the revocation"
    deployer.join()
    for pid in hung:
        os.kill(pid, signal.SIGCONT)

    [(done, ended)] = ends
    lab.say(str([(row["who"], row["action"], row["outcome"]) for row in lab.json("audit")[-4:]]))
    lab.expect(done.returncode != 0 and is_protected(), "the revoked token lifts no protection")
    lab.figure = (
        f"it exited {done.returncode}, {ended - revoked:.1f} s after the revocation; protected: {is_protected()}"
    )
