#!/usr/bin/env python3
"""A member "takes a write only if its disk could log it, flush it, and still compact its shard", and "reads and deletions go on" (docs/capacity.md).

Each of three disks of 700 MiB has eight members, and gets values of 8 MB until writes are refused. Then 128 clients give them new deadlines
for 25 s. No disk may run out, and soon after the load reads and deletions must work.

With --control each disk has one member. Needs root, for the mounts.
"""

from heavy import *

HOSTS, VALUE = ["a-1", "b-1", "c-1"], os.urandom(8_000_000)
MEMBERS, CLIENTS = 3 if CONTROL else int(os.environ.get("MEMBERS", 24)), int(os.environ.get("CLIENTS", 128))


def free():
    return [shutil.disk_usage(lab.home / "hosts" / host / "volumes").free // MIB for host in HOSTS]


def deletes():
    link = proxy(lab)
    link.call("CLIENT", "NO-TIMEOUT", "OFF")
    commands = [(name, f"small:{number}") for name in ("GET", "DEL") for number in range(40)]
    return collections.Counter(map(kind_of, calls(link, commands)))


own_mounts()
with Lab() as lab:
    signal.alarm(280)
    for host in HOSTS:
        lab.disk(host, 700)
    small_cluster(lab, shards=64, members=MEMBERS)
    link, keys, refusals = proxy(lab), 0, 0
    store(link, [("SET", f"small:{number}", 1) for number in range(40)])
    while refusals < 12:
        is_refused = link.call("SET", f"key:{keys}", VALUE) != "OK"
        keys, refusals = keys + (not is_refused), refusals + is_refused
        time.sleep(0.25 if is_refused else 0.02)
    lab.say(f"{keys} keys; MiB free: {free()}")

    load = Load(
        lab,
        CLIENTS,
        lambda link, _: [link.call("EXPIRE", f"key:{random.randrange(keys)}", random.randrange(9000, 99000))],
    )
    end, least = time.monotonic() + 25, 700
    while time.monotonic() < end:
        least = min(least, *free())
        time.sleep(0.005)
    lab.say(f"{load.end()}; MiB free: {free()}")
    lab.expect(least > 0, f"no disk runs out: {least} MiB were left")
    time.sleep(5)
    if not lab.expect(set(replies := deletes()) == {"done"}, f"reads and deletions work: {dict(replies)}; {free()}"):
        lab.show()
        lab.ebb("delete", "pods", "--all")
        time.sleep(30)
        lab.expect(set(replies := deletes()) == {"done"}, f"they work after a restart: {dict(replies)}; {free()}")
        lab.show()
    lab.figure = f"at least {least} MiB were free, and now {free()}"
