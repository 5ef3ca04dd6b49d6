#!/usr/bin/env python3
# Expected to fail
"""Two storage machines become further controllers, with their agents beside them. Every machine has the same `--ports`, with room to spare. The
first control machine is then lost.

Three controllers survive that, and any controller's machine serves new clients. So each cluster must answer at the URL that `ebb endpoint`
prints, unless the joins were refused. With `--control` the agents have a range of their own.
"""

from machines import *

NAMES, PORTS = [f"db{number}" for number in range(8)], "12000-12031"


def add_machine(name):
    """With a `/dev/shm` of its own too, since ports are reserved there."""
    machines.add(name)
    script = "mount -t tmpfs -o mode=700 tmpfs /dev/shm/ebb-0; echo; exec sleep 900"
    lab.children.append(holder := subprocess.Popen(["unshare", "--mount", "sh", "-ec", script], stdout=subprocess.PIPE))
    assert holder.stdout.readline()
    machines.entries[name].append(f"--mount=/proc/{holder.pid}/ns/mnt")


def reply_at(name):
    url = json.loads(lab.ebb("endpoint", name, "-o", "json", home=person).stdout)["url"]
    client = Client(url)
    return f"{client.seed[0]}:{client.seed[1]}", client.call("GET", "key")


with Lab() as lab:
    machines, person, url = Machines(lab), lab.root / "person", f"https://{CONTROL_IP}:7400"
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400", "--ports", PORTS)
    join = ["--join", url, "--token-file", lab.home / "token"]
    for zone in "abc":
        add_machine(zone)
        ports = "13000-13031" if "--control" in sys.argv else PORTS
        machines.start(zone, "agent", *join, "--name", zone, "--zone", zone, "--ports", ports)
    assert lab.until(lambda: len(lab.get("hosts")) == 3, 20)
    for name in NAMES:
        lab.create(name, members=3, coordinators=3, shards=4)
        assert Client(lab.json("endpoint", name)["url"]).call("SET", "key", name) == "OK"

    codes = [machines.start(zone, "up", *join, "--ports", PORTS).wait() for zone in "ab"]
    lab.figure = f"the joins exited {codes}"
    if codes == [0, 0]:
        lab.ebb("connect", url, "--token-file", lab.home / "token", home=person)
        time.sleep(6)
        done = lab.ebb("status", "-o", "json", home=person)
        lab.say(f"warnings before the loss: {[it['warnings'] for it in json.loads(done.stdout)]} {done.stderr}")
        lab.ebb("down")
        failing = lambda: {name: it for name in NAMES if (it := reply_at(name))[1] != name.encode()}
        lab.until(lambda: not failing(), 30, 1)
        failed = failing()
        for name in failed:
            status = json.loads(lab.ebb("status", name, "-o", "json", home=person).stdout)
            lab.say(f"{name}: {failed[name]}; it is {status['state']}, with warnings {status['warnings']}")
        lab.figure = f"{len(failed)} of {len(NAMES)} clusters don't answer at their endpoints"
        lab.expect(not failed, "every cluster answers at its endpoint within 30 s")
