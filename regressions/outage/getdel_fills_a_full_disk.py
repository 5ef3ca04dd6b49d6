#!/usr/bin/env python3
"""On a full cluster "reads and deletions go on", and the space comes back within a minute (docs/capacity.md).

Three disks of 512 MiB are filled until SET gets OOM. One client then takes every value out with GETDEL, one command at
a time. Each must succeed, and a minute later SET must work again. Needs root, for the mounts.
With --control the client uses GET and then DEL, which move the same bytes.
"""

from harness import *

own_mounts()
control = "--control" in sys.argv
DISK, SIZE = int(os.environ.get("DISK_MIB", 512)), int(os.environ.get("VALUE_KIB", 1024)) << 10

with Lab() as lab:
    hosts = ["a-1", "b-1", "c-1"]
    for host in hosts:
        lab.disk(host, DISK)
    free = lambda: [shutil.disk_usage(lab.home / "hosts" / host / "volumes").free // MIB for host in hosts]
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    client, keys, refusals = Client(lab.json("endpoint", "db")["url"], 40), [], 0
    while refusals < 20 and len(keys) * SIZE < DISK * MIB:
        if client.call("SET", key := f"job:{len(keys)}", os.urandom(SIZE)) == "OK":
            keys.append(key)
        else:
            refusals += 1
            time.sleep(0.25)
    lab.say(f"SET is refused after {len(keys) * SIZE // MIB} MiB; MiB free: {free()}")

    taken, reply = 0, None
    for key in keys:
        reply = client.call("GET", key) and client.call("DEL", key) if control else client.call("GETDEL", key)
        if isinstance(reply, Refusal):
            break
        taken += 1
    lab.expect(
        taken == len(keys),
        f"every deletion succeeds ({taken} of {len(keys)} did, then {str(reply)[:60]!r}); MiB free: {free()}",
    )

    client = Client(lab.json("endpoint", "db")["url"], 3)

    def works():
        global last
        last = client.call("DEL", keys[-1]), client.call("SET", "new", "v")
        return not any(isinstance(reply, Refusal) for reply in last)

    if not lab.expect(
        lab.until(works, 60, step=1), f"a minute later DEL and SET work {[str(reply)[:50] for reply in last]}"
    ):
        lab.show()
    lab.figure = f"{taken} of {len(keys)} values taken out; MiB free at the end: {free()}"
