#!/usr/bin/env python3
"""The control machine is lost, and is first rebuilt without its `recovery` file. The hosts join, and nothing is adopted.

It is then rebuilt as the runbook says, and the hosts join that. Every request that exited 0 must stand.
With `--control` it is rebuilt rightly at once.
"""

from harness import *

HOSTS, URL = ["a1", "b1", "c1", "a2"], "https://127.0.0.1:7400"

with Lab() as lab:
    lab.homes += [lab.root / name for name in HOSTS]

    def build(recovery=None):
        lab.ebb("down", check=False)
        shutil.rmtree(lab.home, ignore_errors=True)
        lab.home.mkdir(mode=0o700)
        if recovery:
            shutil.copy(recovery, lab.home)
        lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
        token = lab.ebb("token", "create", f"hosts-{len(lab.children)}", "--role", "join", check=False).stdout
        for name in HOSTS:
            (home := lab.root / name).mkdir(mode=0o700, exist_ok=True)
            lab.ebb("down", home=home, check=False)
            (home / "token").touch(0o600)
            (home / "token").write_text(token)
            flags = ["--join", URL, "--token-file", home / "token", "--name", name, "--zone", name[0]]
            lab.children.append(subprocess.Popen([EBB, "--home", home, "agent", *flags]))
        assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == len(HOSTS), 20)
        time.sleep(5)

    build()
    recovery, leaked = (shutil.copy(lab.home / name, lab.root) for name in ("recovery", "token"))
    lab.create(members=3, coordinators=3, shards=8)
    lab.load(1)
    lab.ebb("token", "create", "ci", "--role", "operator")
    lab.ebb("token", "revoke", "admin")
    lab.ebb("retire", "a2")
    lab.ebb("wait", "--hosts", "a2")
    retired = lab.get("hosts")["a2"]

    if "--control" not in sys.argv:
        build()
    build(recovery)

    lab.converges(30)
    lab.say(f"a1 has {sorted(it.name for it in lab.root.glob('a1/hosts/*/records.json*'))}")
    lab.expect("ci" in lab.get("tokens"), "the token ci is there")
    now = lab.get("hosts")["a2"]
    lab.expect(now["safeToStop"], f"a2 is still retired: it was {retired}, and is {now}")
    laptop = lab.root / "laptop"
    lab.ebb("connect", URL, "--token-file", leaked, home=laptop, check=False)
    done = lab.ebb("user", "add", "db", "back", home=laptop, check=False)
    lab.expect(done.returncode != 0, f"the revoked admin token adds no user: {done.stderr.strip()}")
    lab.figure = f"the revoked token's request exited {done.returncode}"
