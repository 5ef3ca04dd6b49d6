#!/usr/bin/env python3
"""Two of three controllers stop, and the admin runs `ebb up --recover-controllers` on the third. The two then come back, cut off from
it and from the agents: pausing those stands for that. A colleague on their side creates a cluster.

That request must be refused, or outlast the meeting of the two groups. With `--control` nobody runs the recovery.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    url = lab.json("up", "--hosts", "a=1,b=1,c=1")["url"]
    others = [lab.root / name for name in ("second", "third")]
    for number, home in enumerate(others, 2):
        lab.homes.append(home)
        join = "--join", url, "--token-file", lab.home / "token"
        lab.ebb("up", *join, "--advertise", f"127.0.0.{number}", home=home)
    assert lab.until(lambda: sum(row["ready"] for row in lab.json("get", "controllers")) == 3, 20)
    time.sleep(2)
    agents = [host["pid"] for host in lab.json("get", "hosts")]
    for home in others:
        lab.ebb("down", home=home)
    time.sleep(2)
    if not control:
        lab.ebb("up", "--recover-controllers")

    near = [int((lab.home / "orchestrator.pid").read_text()), *agents]
    for pid in near:
        os.kill(pid, signal.SIGSTOP)
    for start in [subprocess.Popen([EBB, "--home", home, "up"], env=lab.env) for home in others]:
        start.wait()
    spec = lab.spec("new", members=3, coordinators=3)
    done = lab.ebb("apply", "-f", "-", stdin=spec, home=others[0], check=False)
    is_accepted = done.returncode == 0
    lab.say(done.stdout + done.stderr)
    for pid in near:
        os.kill(pid, signal.SIGCONT)
    time.sleep(5)
    is_kept = "new" in lab.ebb("get", "clusters").stdout
    lab.expect(is_kept or not is_accepted, f"the request is kept ({is_kept}) if it was accepted ({is_accepted})")
    lab.figure = f"accepted: {is_accepted}; kept: {is_kept}"
