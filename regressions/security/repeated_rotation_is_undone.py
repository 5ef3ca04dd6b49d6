#!/usr/bin/env python3
"""The leader of three controllers dies during `ebb ca --rotate`, which exits 1. The admin repeats the command, which exits 0, and
starts the dead controller again, while one agent is restarting.

"A rotation that exited 0 stands" (CHANGELOG.md), and the hosts must go on obeying the controllers. Which key wins is a coin toss, so
this is done up to eight times. With `--control` the leader dies just before the first command.
"""

from harness import *


def key_in(home):
    return json.loads((home / "recovery").read_text())["certificate"]


def ready_hosts():
    return sum(it["ready"] for it in lab.get("hosts").values())


def start_agent(name):
    """As the manual runs it, with a join token in its home that it deletes."""
    home = lab.root / name
    if home not in lab.homes:
        lab.homes.append(home)
        home.mkdir()
        (home / "token").write_text(lab.ebb("token", "create", name, "--role", "join").stdout)
    flags = ["--join", "https://127.0.0.1:7400", "--token-file", home / "token", "--name", name, "--zone", name]
    log = (lab.root / f"{name}.log").open("w")
    lab.children.append(subprocess.Popen([EBB, "--home", home, "agent", *flags], stderr=log))
    return lab.children[-1]


with Lab() as lab:
    signal.alarm(290)
    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
    homes = {"127.0.0.1:7400": lab.home}
    for address in ("127.0.0.2:7400", "127.0.0.3:7400"):
        lab.homes.append(home := homes.setdefault(address, lab.root / f"control-{len(homes) + 1}"))
        join = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
        lab.ebb("up", *join, "--listen", address, home=home)
    agents = [start_agent(zone) for zone in "abc"]
    assert lab.until(lambda: ready_hosts() == 3, 20)
    lab.create(members=3, coordinators=3)

    for turn in range(1, 9):
        assert lab.until(lambda: "old key" not in lab.complaints(), 30, 0.5)
        time.sleep(3)
        leader = next(it for it in lab.get("controllers").values() if it["leader"])
        home = homes[leader["address"]]
        before = key_in(home)
        if "--control" in sys.argv:
            os.kill(leader["pid"], signal.SIGKILL)
        else:
            first = subprocess.Popen([EBB, "--home", lab.home, "ca", "--rotate"])
            assert lab.until(lambda: key_in(home) != before, 10, 0.002)
            os.kill(leader["pid"], signal.SIGKILL)
            lab.say(f"the first rotation exits {first.wait()}")
        time.sleep(3)
        code = lab.ebb("ca", "--rotate", check=False).returncode
        time.sleep(4)
        key = key_in(next(it for it in homes.values() if it != home))
        agents[0].terminate()
        lab.ebb("up", home=home)
        time.sleep(6)
        agents[0] = start_agent("a")
        stands = lab.ebb("ca").stdout.startswith(key)
        lab.say(f"turn {turn}: the second rotation exits {code}, and its key stands: {stands}")
        if not stands:
            break

    time.sleep(2)
    lab.expect(stands, "the rotation that exited 0 stands")
    lab.expect(lab.until(lambda: ready_hosts() == 3, 30, 0.5), "the agent that was away rejoins")
    lab.say((lab.root / "a.log").read_text()[-600:])
    lab.show()
    lab.figure = f"after {turn} turns the key stands: {stands}, and {ready_hosts()} of 3 hosts are ready"
