#!/usr/bin/env python3
"""Three control machines and five hosts of release 0.4.0 (EBB_0_4_0) are converted by the steps of docs/upgrades.md.

One host is off, and one is started with the old program by mistake. Each must get the new program, and run nothing until then.
The control machines are then lost, and one is rebuilt from a `recovery` file from before the conversion.
Without --control they are lost before the conversion too. The protection and every write must be there throughout.
"""

import contextlib
import re

import harness
from harness import *
from machines import CONTROL_IP, Machines

OLD, HOSTS, OTHERS = os.environ["EBB_0_4_0"], ["a-1", "b-1", "c-1", "d-1", "e-1"], ["control-2", "control-3"]
UP = ["up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400"]


def processes_of(program):
    found = []
    for folder in pathlib.Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if bytes(lab.root) in (folder / "cmdline").read_bytes() and (folder / "exe").samefile(program):
                found.append(folder.name)
    return found


with Lab() as lab:
    signal.alarm(280)
    machines, harness.EBB = Machines(lab), OLD
    lab.ebb(*UP)
    token = shutil.copy(lab.home / "token", lab.root / "token")
    for name in OTHERS:
        machines.add(name)
        assert (
            machines.start(
                name, "up", "--join", f"https://{CONTROL_IP}:7400", "--token-file", token, program=OLD
            ).wait()
            == 0
        )
    for name in HOSTS:
        (machines.add(name) / "token").write_text(lab.ebb("token", "create", f"for-{name}", "--role", "join").stdout)
        machines.agent(name, OLD)
    assert lab.until(lambda: len(lab.get("hosts")) == len(HOSTS), 30)
    lab.create(members=5, coordinators=5, shards=4, deletionProtection=True)
    call = lambda *words: Client(lab.json("endpoint", "db")["url"]).insist([words], time.monotonic() + 30)[0]
    assert call("SET", "balance", "kept") == "OK"
    recovery, controls = (lab.home / "recovery").read_bytes(), [lab.home, *(lab.root / name for name in OTHERS)]
    for home in lab.homes:
        lab.ebb("down", home=home)
    harness.EBB = EBB

    def rebuild():
        for home in controls:
            lab.ebb("down", home=home)
            shutil.rmtree(home)
            home.mkdir(mode=0o700)
        (lab.home / "recovery").write_bytes(recovery)
        lab.expect("--convert" in lab.ebb(*UP, check=False).stderr, "a rebuilt machine names the flag")
        first = subprocess.Popen([EBB, "--home", lab.home, *UP, "--convert"], env=lab.env, stderr=subprocess.DEVNULL)
        # The hosts tell it of the other controllers, and it then has no leader.
        assert lab.until(lambda: (lab.home / "controller-addresses").exists(), 30)
        first.kill()
        return lab.ebb("up", "--convert", "--recover-controllers", check=False)

    def check(when):
        lab.expect(lab.get("clusters")["db"]["spec"].get("deletionProtection"), f"{when}, db is protected")
        lab.expect(call("GET", "balance") == b"kept", f"{when}, the write is there")

    for name in HOSTS[:3]:
        machines.agent(name)
    machines.agent("d-1", OLD)
    if "--control" not in sys.argv:
        listed = rebuild().stderr
        lab.say(listed)
        lab.ebb("up", "--convert", "--confirm", re.search(r"--confirm (\w+)", listed)[1])
    else:
        lab.expect(all(machines.start(name, "up").wait() == 3 for name in OTHERS), "each controller needs the flag")
        others = [machines.start(name, "up", "--convert") for name in OTHERS]
        lab.ebb("up", "--convert")
        lab.expect(all(other.wait() == 0 for other in others), "every control machine is converted")
    check("after the conversion")

    machines.agent("e-1", OLD)
    version = lab.ebb("--version").stdout.split()[1]
    runs_it = lambda: all(row["version"] == version for kind in ("hosts", "pods") for row in lab.get(kind).values())
    lab.expect(lab.until(runs_it, 60), "every host and pod comes to run the new program")
    lab.expect(lab.until(lambda: not processes_of(OLD), 30), "no process of the old program is left")
    lab.converges(60)

    lab.expect(rebuild().returncode == 0, "nothing is left to confirm")
    check("after a rebuild")
    lab.converges(60)
    lab.figure = f"{len(OTHERS) + 1} controllers and {len(HOSTS)} hosts"
