#!/usr/bin/env python3
# Expected to fail: in about one run of five, one disk stays at 0 bytes free (journal/bugs/disk-that-0-6-0-filled-stays-full.md).
"""A member with no free byte frees itself, and "reads and deletions go on" (docs/capacity.md, Refused writes).

0.6.0 runs one of two loads, which LOAD names, until a disk has no free byte and deletions fail. It is stopped, and this build
is started on the same disks. Within a minute every key must have been read and deleted, and half of each disk must be free.

With --control this build runs the load too. Needs root, for the mounts.
"""

import itertools

import harness
from heavy import *

HOSTS, VALUE, LOAD = ["a-1", "b-1", "c-1"], os.urandom(8_000_000), os.environ.get("LOAD", "pops")
DISK_MIB = 500


def free():
    return [shutil.disk_usage(lab.home / "hosts" / host / "volumes").free // MIB for host in HOSTS]


def impatient():
    (link := proxy(lab)).call("CLIENT", "NO-TIMEOUT", "OFF")
    return link


def fill(*command):
    refusals = 0
    while refusals < 20:
        if isinstance(link.call(command[0], key := f"key:{len(keys)}", *command[1:]), Refusal):
            refusals += 1
            time.sleep(0.25)
        else:
            keys.append(key)


def pops():
    fill("RPUSH", *(os.urandom(1000) for _ in range(1000)))
    return 32, lambda link, client, turn: link.call("LPOP", keys[(client + 32 * turn) % len(keys)])


def deadlines():
    for number in range(40):
        store(link, [("SET", key := f"key:{number}", VALUE)])
        keys.append(key)
        time.sleep(0.3)
    return 40, lambda link, client, turn: link.call("EXPIRE", keys[client], 9999 + turn)


def work(client):
    link = impatient()
    for turn in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        step(link, client, turn)


def read_and_delete(client):
    """One shard may have to wait for the room that another's deletions free."""
    link = impatient()
    for key in remaining[client::16]:
        if (reply := link.call("EXISTS", key)) in (0, 1):
            lost.extend([key] * (reply == 0 and key not in tried))
            tried.add(key)
            reply = link.call("DEL", key)
        last.append(reply) if isinstance(reply, Refusal) else keys.remove(key)


def reads_and_deletes_all():
    remaining[:], last[:] = keys, []
    finish(together(16, read_and_delete))
    del last[1:]
    return not keys


own_mounts()
with Lab() as lab:
    signal.alarm(280)
    new, harness.EBB = harness.EBB, harness.EBB if CONTROL else os.environ["EBB_0_6_0"]
    for host in HOSTS:
        lab.disk(host, DISK_MIB)
    small_cluster(lab, shards=int(os.environ.get("SHARDS", 32)))
    link, keys, remaining, last, lost, tried = proxy(lab), [], [], [], [], set()
    clients, step = {"pops": pops, "deadlines": deadlines}[LOAD]()
    for _ in range(1 if CONTROL else 6):
        end = time.monotonic() + 8
        finish(together(clients, work))
        time.sleep(3)
        if min(free()) == 0:
            break
    lab.say(f"MiB free: {free()}; files: {[files_mib(lab, host) for host in HOSTS]}")
    assert CONTROL or min(free()) == 0, "0.6.0 has filled no disk"

    lab.ebb("down")
    harness.EBB = new
    lab.ebb("up", "--convert")
    lab.url, began, count = lab.json("endpoint", "db")["url"], time.monotonic(), len(keys)
    if not lab.expect(lab.until(reads_and_deletes_all, 60, step=0.5), f"reads and deletions work {last}"):
        lab.say(f"files: {[files_mib(lab, host) for host in HOSTS]}")
        lab.show()
    took = time.monotonic() - began
    lab.expect(not lost, f"no key is lost {lost}")
    lab.expect(lab.until(lambda: min(free()) > DISK_MIB / 2, 60), "the space comes back")
    lab.figure = f"{count - len(keys)} of {count} keys were deleted in {took:.0f} s; MiB free: {free()}"
