#!/usr/bin/env python3
"""Two of three controllers and two of five zones are cut off, and the admin runs `ebb up --recover-controllers` on the third. Pausing
each side in turn stands for the cut. People on each side then create a cluster.

Just one of them may succeed, and that cluster must outlast the meeting of the two groups. With `--most` three zones are cut off. With
`--control` nobody runs the recovery.
"""

from harness import *


def send(number, pids):
    for pid in pids:
        os.kill(pid, number)


def create(name, home):
    done = lab.ebb("apply", "-f", "-", stdin=lab.spec(name, members=5), home=home, check=False)
    lab.say(f"{name}: exit {done.returncode} {done.stderr}")
    return {name} if done.returncode == 0 else set()


with Lab() as lab:
    url = lab.json("up", "--hosts", "none")["url"]
    for zone in "abcde":
        lab.agent(zone, zone, zone)
    others = [lab.root / name for name in ("second", "third")]
    for number, home in enumerate(others, 2):
        lab.homes.append(home)
        lab.ebb("up", "--join", url, "--token-file", lab.home / "token", "--advertise", f"127.0.0.{number}", home=home)
    assert lab.until(lambda: sum(row["ready"] for row in lab.json("get", "controllers")) == 3, 20)
    time.sleep(2)
    operator = lab.get("pods")["ebb-operator"]
    agents = [host["pid"] for host in sorted(lab.json("get", "hosts"), key=lambda it: it["name"] == operator["host"])]
    far = agents[: 3 if {"--most", "--control"} & set(sys.argv) else 2]
    send(signal.SIGSTOP, far)
    for home in others:
        lab.ebb("down", home=home)
    time.sleep(2)
    saved = set()
    if "--control" not in sys.argv:
        lab.ebb("up", "--recover-controllers", check=False)
        saved |= create("near", lab.home)

    near = [int((lab.home / "orchestrator.pid").read_text()), operator["pid"], *agents[len(far) :]]
    send(signal.SIGSTOP, near)
    send(signal.SIGCONT, far)
    for start in [subprocess.Popen([EBB, "--home", home, "up"], env=lab.env) for home in others]:
        start.wait()
    time.sleep(8)
    saved |= create("far", others[0])
    send(signal.SIGCONT, near)
    time.sleep(8)
    kept = set(lab.get("clusters"))
    lab.expect(len(saved) == 1 and saved <= kept, "one request was saved, and it stands")
    lab.expect(create("later", lab.home), "requests are saved after the meeting")
    lab.figure = f"saved: {sorted(saved)}; kept: {sorted(kept)}"
