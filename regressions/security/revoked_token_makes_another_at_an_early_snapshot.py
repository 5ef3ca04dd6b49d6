#!/usr/bin/env python3
"""A revocation is final, and outlasts an old store (docs/security.md).

The control machine's whole home is copied before any host has joined. Later an admin's token is revoked. After a stop of every
machine the copy's files are written back and started with `--from-copy`, before the hosts are up.
The revoked token must make no other, and read no password. With --control the copy is made after the hosts joined.
"""

from harness import *
from machines import CONTROL_IP, Machines

UP, HOSTS, URL = (
    ["up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400"],
    ["a-1", "b-1", "c-1"],
    f"https://{CONTROL_IP}:7400",
)


def copy_store():
    lab.ebb("down")
    shutil.rmtree(lab.root / "copy", ignore_errors=True)
    shutil.copytree(lab.home, lab.root / "copy", symlinks=True)
    lab.ebb(*UP)


def start_hosts():
    for host in HOSTS:
        machines.agent(host)
    assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == 3, 30)


with Lab() as lab:
    machines, laptop = Machines(lab), lab.root / "laptop"
    lab.ebb(*UP)
    token = lab.ebb("token", "create", "hosts", "--role", "join").stdout
    (lab.root / "lee").write_text(lab.ebb("token", "create", "lee", "--role", "admin").stdout)
    lab.ebb("connect", URL, "--token-file", lab.root / "lee", home=laptop)
    copy_store()
    for host in HOSTS:
        (machines.add(host) / "token").write_text(token)
    start_hosts()
    lab.create(members=3, coordinators=3)
    if "--control" in sys.argv:
        copy_store()
    lab.ebb("token", "revoke", "lee")

    for home in lab.homes:
        lab.ebb("down", home=home)
    for path in [it for it in lab.home.rglob("*") if it.is_file()]:
        if not (lab.root / "copy" / path.relative_to(lab.home)).exists():
            path.unlink()
    for path in [it for it in (lab.root / "copy").rglob("*") if it.is_file()]:
        (lab.home / path.relative_to(lab.root / "copy")).write_bytes(path.read_bytes())
    lab.ebb(*UP, "--from-copy")
    made = lab.ebb("token", "create", "spare", "--role", "admin", home=laptop, check=False)
    lab.say(f"lee's `token create` exits {made.returncode}: {made.stderr.strip()}")
    lab.expect(not made.stdout, "the revoked token makes no token")
    start_hosts()
    lab.until(lambda: "db" in lab.get("clusters"), 20)
    lab.converges(40, 3)

    lab.expect(
        lab.ebb("endpoint", "db", home=laptop, check=False).returncode == 3, "lee is revoked once the hosts are back"
    )
    (lab.root / "spare").write_text(made.stdout)
    lab.ebb("connect", URL, "--token-file", lab.root / "spare", home=laptop, check=False)
    reads = lab.ebb("endpoint", "db", home=laptop, check=False).returncode == 0
    lab.expect(not reads, "nothing that lee made reads the password")
    lab.figure = (
        f"`token create` exited {made.returncode}, the tokens are {sorted(lab.get('tokens'))}, password read: {reads}"
    )
