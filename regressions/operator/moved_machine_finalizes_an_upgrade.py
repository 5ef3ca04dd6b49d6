#!/usr/bin/env python3
# Expected to fail
"""Staging has finalized a new release. An empty machine is retired and forgotten there, and joins production with a join token.

Production then tries the release on one cluster. The other must keep the old program, and `--rollback` must work.
Refusing the machine is fine. With `--control` its home is wiped before it joins.
"""

from harness import *
from rebuilds import rebuild

with Lab() as lab:
    staging, machine, program = lab.root / "staging", lab.root / "machine", rebuild(lab)
    lab.homes += [staging, machine]

    def join(home):
        (token := lab.root / f"{home.name}.token").touch(0o600)
        token.write_text(lab.ebb("token", "create", "hosts", "--role", "join", home=home).stdout)
        url = "https://" + (home / "orchestrator" / "address").read_text().strip()
        flags = ["--join", url, "--token-file", token, "--name", "spare", "--zone", "a"]
        lab.children.append(subprocess.Popen([EBB, "--home", machine, "agent", *flags], stderr=subprocess.DEVNULL))
        hosts = lambda: json.loads(lab.ebb("get", "hosts", "-o", "json", home=home).stdout)
        return lab.until(lambda: any(it["name"] == "spare" and it["ready"] for it in hosts()), 15)

    def versions(cluster):
        return {pod["version"] for pod in lab.get("pods").values() if pod["cluster"] == cluster}

    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    lab.create("silver", members=3, coordinators=3)
    old = versions("db")

    lab.ebb("up", "--hosts", "a=1,b=1,c=1", home=staging)
    assert join(staging)
    lab.ebb("upgrade", "--to", program, home=staging)
    lab.ebb("wait", "--all", "--timeout", "40s", home=staging)
    lab.ebb("upgrade", "--finalize", home=staging)
    lab.ebb("retire", "spare", home=staging)
    lab.ebb("wait", "--hosts", "spare", home=staging)
    time.sleep(1)
    lab.ebb("down", home=machine)
    assert lab.until(lambda: lab.ebb("forget", "spare", home=staging, check=False).returncode == 0, 20, 1)
    if "--control" in sys.argv:
        shutil.rmtree(machine)

    lab.say(f"production takes the machine: {bool(join(lab.home))}")
    time.sleep(3)
    waited = lab.ebb("wait", "--all", "--timeout", "10s", check=False)
    lab.expect(waited.returncode == 0, f"production, which has had no upgrade, is at rest {waited.stderr[-200:]}")
    lab.say(lab.ebb("upgrade", "--to", program, "silver", "--soak", "1s").stdout.splitlines()[0])
    time.sleep(5)
    lab.ebb("wait", "--all", "--timeout", "40s")
    lab.expect(versions("db") == old, f"db, which was left out, keeps {old}; it runs {versions('db')}")
    back = lab.ebb("upgrade", "--rollback", check=False)
    lab.expect(back.returncode == 0, f"nobody has finalized, so it can be rolled back {back.stderr.strip()}")
    lab.ebb("wait", "--all", "--timeout", "40s")
    lab.figure = f"the rollback exited {back.returncode}"
