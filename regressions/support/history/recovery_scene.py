"""A forced recovery. It may lose writes, so it has a home and a history of its own."""

import itertools
import os
import random
import signal
import threading
import time
import urllib.parse

from harness import Lab, slot

from .session import Session, port_of


def forced_recovery(record, seed):
    lab = Lab()
    try:
        give_up_a_shard(lab, record, random.Random(seed))
    finally:
        lab.clean()


def give_up_a_shard(lab, record, rng):
    """A shard's replicas are cut off and given up, while clients on both sides go on writing and reading one key."""
    lab.ebb("up", "--hosts", "a=3,b=3,c=3", "--ports", "7000-9999")
    lab.create(members=9, coordinators=3, shards=64)
    voters, pods = set(lab.status()["coordinators"]), lab.get("pods")
    password = urllib.parse.urlparse(lab.json("endpoint", "db")["url"]).password
    side = lambda shard: sorted(it["member"] for it in shard["replicas"])
    shard = rng.choice([it for it in lab.json("shards", "db") if not voters & set(side(it))])
    apart = side(shard)
    hosts = [pods[name]["host"] for name in apart]
    key = next(key for n in itertools.count() if shard["slots"][0] <= slot(key := f"k{n}") <= shard["slots"][1])
    if pods["ebb-operator"]["host"] in hosts:
        lab.ebb("maintenance", *hosts, "--for", "1m", "--force")
        lab.until(lambda: (pod := lab.get("pods")["ebb-operator"])["pid"] and pod["host"] not in hosts, 20)
        lab.ebb("maintenance", *hosts, "--for", "0s")
        lab.ebb("wait", "db", "--timeout", "60s")
    ending = threading.Event()

    def use(member):
        # A host's gateway would cross the cut. A member's own port serves a client that names its library.
        ports, timeout = [port_of(pods[member]["address"])], 0.3 if member in apart else 10
        session = Session(lambda: ports, password, rng, "default", is_patient=False, timeout=timeout)
        name, where = ("CLIENT", "SETINFO", "LIB-NAME", "ebb-history"), "far" if member in apart else "near"
        for turn in itertools.count():
            for command in ("SET", key, f"{member} {turn}"), ("GET", key):
                if ending.wait(0.05):
                    return
                record.add("across", side=where, command=command[0], **session.exchange(name, command)[1])

    threads = [threading.Thread(target=use, args=[it], daemon=True) for it in [*apart, min(voters)]]
    for thread in threads:
        thread.start()
    time.sleep(2)
    agents = [lab.get("hosts")[host]["pid"] for host in hosts]
    lab.ebb("chaos", "partition", *apart)
    try:
        for pid in agents:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(6)
        code, start = lab.recovery(check=False).returncode, time.monotonic()
        lab.recovery(give_up=apart)
        is_served = lambda it: (it.side, it.command, it.outcome) == ("near", "SET", "ok") and it.start > start
        lab.until(lambda: any(map(is_served, record["across"][:])), 60)
        time.sleep(6)
        record.add("recovery", start=start, end=time.monotonic(), unforced=code)
    finally:
        ending.set()
        for thread in threads:
            thread.join(10)
        for pid in agents:
            os.kill(pid, signal.SIGCONT)
