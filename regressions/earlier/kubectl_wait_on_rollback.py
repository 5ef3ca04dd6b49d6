#!/usr/bin/env python3
"""A config that no member can start with is applied with kubectl, and rolled back. Needs kubectl on $PATH.

Unless the change is refused outright, `kubectl wait --for condition=Settled` must fail, both during the rollout and
after the rollback, and the object's status must tell of the rollback. For sound changes, before and after, the same
wait must succeed.
"""

from harness import *

with Lab() as lab:
    lab.start(members=5)
    config = lab.root / "kubeconfig"
    config.write_text(lab.ebb("kubeconfig").stdout)

    def kubectl(*words, stdin=None):
        done = subprocess.run(
            ["kubectl", "--kubeconfig", config, "--cache-dir", lab.root / "kubectl-cache", *words],
            input=stdin,
            capture_output=True,
            text=True,
        )
        if words[0] != "get":
            lab.say(f"kubectl {' '.join(words)}: exit {done.returncode}: {(done.stdout or done.stderr).strip()}")
        return done

    apply = lambda size: kubectl("apply", "-f", "-", stdin=lab.spec(members=5, config={"cacheSize": size}))
    wait = lambda seconds: (
        kubectl("wait", "cluster", "db", "--for", "condition=Settled", "--timeout", f"{seconds}s").returncode
    )

    lab.expect(apply("32MiB").returncode == 0 and wait(20) == 0, "the wait succeeds for a sound change")
    if (asked := apply("100TiB")).returncode:
        lab.expect("cacheSize" in asked.stderr, "the refusal names cacheSize")
        lab.figure = "the change was refused outright"
    else:
        during = wait(25)
        own = lab.ebb("wait", "db", "--timeout", "20s", check=False)
        lab.expect(own.returncode == 1, f"`ebb wait` reports the failure: {own.stderr.strip()}")
        lab.until(lambda: all(member["up"] for member in lab.members().values()), 10)
        after = wait(5)
        status = json.dumps(json.loads(kubectl("get", "cluster", "db", "-o", "json").stdout)["status"])
        lab.expect(during and after, "`kubectl wait` fails for the change that was rolled back")
        lab.expect("roll" in status.lower(), f"the object's status tells of the rollback: {status}")
        lab.figure = f"after a rollback `ebb wait` exits {own.returncode}, and `kubectl wait` {during}, then {after}"
    lab.expect(apply("48MiB").returncode == 0 and wait(20) == 0, "the wait succeeds for the next sound change")
