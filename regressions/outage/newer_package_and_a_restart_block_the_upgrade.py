#!/usr/bin/env python3
"""Once a newer package is installed, the services may still restart, and `ebb upgrade` then moves the installation.

docs/deploy.md: "With these services, machines may reboot at any time", and "A newer package restarts nothing. Run `ebb upgrade`
for the installation". docs/upgrades.md: "You can upgrade a serving installation, and go back until you finalize."

The commands are those of the package's units. The program's file is replaced by EBB_NEXT, as dpkg would do. An agent then dies,
and so does the orchestrator, and their services start them again.

--control replaces the file only after both have restarted.
"""
# Expected to fail: the bug is open.

import harness
from harness import *

HOSTS = ["a-1", "b-1", "c-1"]


def install(program):
    shutil.copy(program, lab.root / "ebb.dpkg-new")
    (lab.root / "ebb.dpkg-new").rename(lab.root / "ebb")


def rows(kind):
    return json.loads(lab.ebb("get", kind, "-o", "json", check=False).stdout or "[]")


def start_agent(name):
    return lab.agent(name, name, name[0], f"127.0.0.{HOSTS.index(name) + 2}")


with Lab() as lab:
    signal.alarm(200)
    is_control = "--control" in sys.argv
    install(EBB)
    harness.EBB = str(lab.root / "ebb")
    unit = [harness.EBB, "--home", lab.home, "up", "--foreground", "--hosts", "none", "--listen", "127.0.0.1:7400"]
    lab.children.append(subprocess.Popen(unit, env=lab.env))
    assert lab.until(lambda: rows("controllers"), 30)
    agents = {name: start_agent(name) for name in HOSTS}
    assert lab.until(lambda: sum(it["ready"] for it in rows("hosts")) == len(HOSTS), 30)
    lab.create(members=3, coordinators=3, shards=4)
    lab.load(1)
    (old,) = rows("controllers")

    if not is_control:
        install(os.environ["EBB_NEXT"])
    agents["a-1"].kill()
    agents["a-1"].wait()
    agent = start_agent("a-1")
    is_back = lab.until(lambda: any(it["ready"] and it["pid"] == agent.pid for it in rows("hosts")), 10)
    lab.expect(is_back, f"a restarted agent joins again: {agent.log.read_text().splitlines()[-1:]}")

    os.kill(old["pid"], signal.SIGKILL)
    assert lab.until(lambda: any(it["pid"] != old["pid"] for it in rows("controllers")), 30)
    time.sleep(5)
    version = rows("controllers")[0]["version"]
    lab.expect(version == old["version"], f"a restarted orchestrator still runs {old['version']}, and runs {version}")

    install(os.environ["EBB_NEXT"])
    done = lab.ebb("upgrade", "--to", harness.EBB, "--soak", "1s", check=False)
    lab.expect(done.returncode == 0, f"`ebb upgrade` is accepted {done.stderr}".strip())
    lab.ebb("wait", "--all", "--timeout", "60s", check=False)
    lab.figure = f"the agent is {'back' if is_back else 'refused'}, and `ebb upgrade` exits {done.returncode}"
