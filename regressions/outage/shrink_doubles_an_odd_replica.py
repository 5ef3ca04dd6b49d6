#!/usr/bin/env python3
"""One survivor has a changed row in each of its shards, and the leavers' links are full. Every shard must go on serving.

--control changes no row.
"""
# Expected to fail on a busy machine, where it runs out of time.

from heavy import *
from machines import CONTROL_IP, Machines, run
from odd import make_odd

VALUE = b"balance of account 7: 1000"
HOSTS = [f"{zone}-{number}" for zone in "abc" for number in (1, 2, 3, 4)]


def cap_links(rate):
    for leaver in leavers:
        entry = machines.entries[pods[leaver]["host"]]
        run(" ".join([*entry, f"tc qdisc replace dev own root tbf rate {rate} burst 200k latency 20ms"]))


def read_and_write(number):
    key = keys[number]
    value, written = Client(lab.url, 4).call("GET", key), Client(lab.url, 4).call("SET", f"{{{key}}}w", 1)
    read = "refused" if isinstance(value, Refusal) else "right" if value == VALUE + key.encode() else "wrong"
    outcomes.append((read, written[:30]))


with Lab() as lab:
    machines = Machines(lab)
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    token = lab.ebb("token", "create", "hosts", "--role", "join", check=False).stdout
    for host in HOSTS:
        (machines.add(host) / "token").write_text(token)
    machines.acquaint()
    for host in HOSTS:
        machines.agent(host, EBB)
    assert lab.until(lambda: len(lab.get("hosts")) == len(HOSTS), 30)
    lab.create(members=12, coordinators=3, shards=192)
    lab.load(500)

    leavers, pods, shards = lab.scale(9, "--dry-run", "--force"), lab.get("pods"), lab.json("shards", "db")
    sets = [{replica["member"] for replica in shard["replicas"]} for shard in shards]
    stayers = [member for member in lab.members() if member not in leavers]
    odd = next(member for member in stayers if any(member in it and it & set(leavers) for it in sets))
    ranges = [shard["slots"] for shard in shards]
    keys = [next(key for n in range(99999) if first <= slot(key := f"balance{n}") <= last) for first, last in ranges]
    Client(lab.url).insist([("SET", key, VALUE + key.encode()) for key in keys], time.monotonic() + 20)
    Client(lab.url).insist([("SET", f"{{{key}}}next", "x" * 2000) for key in keys], time.monotonic() + 20)
    time.sleep(1)
    if not CONTROL:
        make_odd(lab, odd, VALUE)
    time.sleep(2)
    lab.converges(30)

    cap_links("16mbit")
    assert set(lab.scale(9, "--force")) == set(leavers)
    lab.ebb("wait", "db", "--timeout", "35s", check=False)
    cap_links("1gbit")
    lab.ebb("compare", "db", check=False)
    lab.ebb("wait", "db", "--timeout", "15s", check=False)
    outcomes = []
    finish(together(len(keys), read_and_write))
    lab.expect(set(outcomes) == {("right", "OK")}, f"reads and writes: {collections.Counter(outcomes)}")
    for writer in lab.writers:
        writer.stop.set()
    lab.writers = []
