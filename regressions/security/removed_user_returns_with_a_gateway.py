#!/usr/bin/env python3
"""Once `ebb user remove` has returned without naming a gateway, that gateway never takes the password again.

Its host's disk is full just then. Later it restarts while the orchestrator is paused. With --control the disk has room.
"""

from harness import *

own_mounts()


def processes(role, folder):
    lines = subprocess.run(["ps", "-ww", "-eo", "pid,args"], capture_output=True, text=True).stdout.splitlines()
    return [int(line.split()[0]) for line in lines if f"internal {role} {folder}" in line]


def write_as_ana(port):
    try:
        link = Link(("127.0.0.1", port), "none", 10)
        return [link.call("AUTH", "ana", password), link.call("SET", "key", "ana")]
    except OSError:
        return None


with Lab() as lab:
    host = lab.home / "hosts" / "e-1"
    lab.mount(host, "-t", "tmpfs", "-o", "size=16m,mode=700", "tmpfs")
    lab.disk("e-1", 2000)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5)
    password = urllib.parse.urlparse(lab.ebb("user", "add", "db", "ana").stdout.strip()).password
    time.sleep(2)
    port = json.loads((host / "gateway" / "served.json").read_text())["clusters"]["db"]["port"]
    assert write_as_ana(port) == ["OK", "OK"]

    if "--control" not in sys.argv:
        subprocess.run(["dd", "if=/dev/zero", f"of={host}/filler", "bs=4k"], capture_output=True)
    removed = lab.ebb("user", "remove", "db", "ana", check=False)
    said = (removed.stdout + removed.stderr).strip()
    lab.say(f"it exits {removed.returncode} and says {said!r}; the gateway answers {write_as_ana(port)}")
    time.sleep(2)

    (orchestrator,), (gateway,) = processes("orchestrator", lab.home), processes("gateway", host)
    os.kill(orchestrator, signal.SIGSTOP)
    try:
        os.kill(gateway, signal.SIGKILL)
        time.sleep(1)
        replies = lab.until(lambda: write_as_ana(port), 15)
    finally:
        os.kill(orchestrator, signal.SIGCONT)
    lab.figure = f"after its restart the gateway answers the removed user with {replies}"
    lab.expect(
        removed.returncode or "e-1" in said or replies != ["OK", "OK"], "the user stays removed, or the host was named"
    )
