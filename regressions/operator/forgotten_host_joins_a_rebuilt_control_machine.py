#!/usr/bin/env python3
"""A control machine that is rebuilt from its recovery file keeps every revocation, even if a forgotten host finds it first.

That host still has its volume, and its copy of the tokens and users. With --control it stays off.
"""

from harness import *
from machines import CONTROL_IP, Machines

UP, STAYING = ["up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400"], ["a-2", "b-1", "c-1"]


def join(*hosts):
    for host in hosts:
        (machines.add(host) / "token").write_text(token)
        agents[host] = machines.agent(host)
    lab.until(lambda: len(lab.get("hosts")) == len(agents), 20)


with Lab() as lab:
    machines, agents, laptop = Machines(lab), {}, lab.root / "laptop"
    lab.ebb(*UP)
    recovery = (lab.home / "recovery").read_text()
    token = lab.ebb("token", "create", "hosts", "--role", "join").stdout
    join("a-1", "b-1", "c-1")
    lab.create(members=3, coordinators=3)
    lab.load(1)
    join("a-2")
    (lab.root / "lee").write_text(lab.ebb("token", "create", "lee", "--role", "admin").stdout)
    lab.ebb("connect", f"https://{CONTROL_IP}:7400", "--token-file", lab.root / "lee", home=laptop)
    lab.ebb("user", "add", "db", "leaver")

    lab.ebb("down", home=lab.root / "a-1")
    lab.until(lambda: not lab.get("hosts")["a-1"]["ready"], 20)
    lab.ebb("forget", "a-1")
    lab.converges(40, 3)
    lab.ebb("token", "revoke", "lee")
    lab.ebb("user", "remove", "db", "leaver")

    lab.ebb("down")
    shutil.rmtree(lab.home)
    lab.home.mkdir()
    (lab.home / "recovery").write_text(recovery)
    (lab.home / "recovery").chmod(0o644)
    for host in STAYING:
        agents[host].send_signal(signal.SIGSTOP)
    lab.ebb(*UP)
    lab.expect((lab.home / "recovery").stat().st_mode & 0o777 == 0o600, "only its owner can read the recovery file")
    if "--control" not in sys.argv:
        machines.agent("a-1")
        lab.until(lambda: "a-1" in lab.get("hosts"), 10)
    lab.expect(lab.ebb("endpoint", "db", home=laptop, check=False).returncode, "a revoked token reads no password")
    for host in STAYING:
        agents[host].send_signal(signal.SIGCONT)

    lab.expect(lab.until(lambda: sorted(lab.get("hosts")) == STAYING, 20), "the host stays forgotten")
    lab.converges(40, 3)
    lab.expect(lab.ebb("status", home=laptop, check=False).returncode == 3, "the token stays revoked")
    lab.expect([user["name"] for user in lab.json("user", "list", "db")] == ["default"], "the user stays removed")
    lab.ebb("ca", "--rotate")
    lab.expect(lab.until(lambda: "old key" not in lab.complaints(), 20), "a rotation of the authority finishes")
    lab.scale(4)
    lab.converges(20, 4)
    lab.figure = f"the hosts are {sorted(lab.get('hosts'))}"
