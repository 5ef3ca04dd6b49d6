#!/usr/bin/env python3
"""Clocks that are a little slow after a power cut must not stop the keys that have lifetimes.

Four of five machines lose power. Two boot again with clocks that are 5 s slow, and two stay away. Each shard has a client that
writes with EX, one that reads such a key, and one that writes without. --control leaves the clocks right.
"""

import struct
import uuid

import harness
from heavy import *

own_mounts()
BOOT_ID, now = "/proc/sys/kernel/random/boot_id", time.monotonic
with Lab() as lab:
    signal.alarm(250)
    library, source = lab.root / "time_of_day.so", pathlib.Path(harness.__file__).with_name("time_of_day.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    files = {z: os.open(lab.root / f"{z}-1", os.O_RDWR | os.O_CREAT) for z in "abcde"}
    clock = lambda zones, s: [os.pwrite(files[z], struct.pack("q", s), 0) for z in zones]
    clock("abcde", 0)
    lab.env |= {"LD_PRELOAD": str(library), "CLOCKS": str(lab.root)}
    (boot := lab.root / "boot_id").write_text(f"{uuid.uuid4()}\n")
    subprocess.run(["mount", "--bind", boot, BOOT_ID], check=True)
    lab.mounts.append(BOOT_ID)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=20)
    lab.url, shards = lab.json("endpoint", "db")["url"], lab.json("shards", "db")
    M = {m["zone"]: n for n, m in lab.members().items()}
    tags = [next(f"{{{n}}}" for n in range(9999) if s["slots"][0] <= slot(str(n)) <= s["slots"][1]) for s in shards]
    store(proxy(lab), [("SET", f"{t}old", 1, "EX", 3600) for t in tags])
    if os.environ.get("PAST"):
        for zones in ("a", "cd", "be"):
            lab.ebb("chaos", "down", *[M[z] for z in zones])
            time.sleep(4)
            lab.ebb("chaos", "heal")
            lab.converges(30)
    time.sleep(5)
    lab.ebb("chaos", "down", *[M[z] for z in os.environ.get("DOWN", "abcd")])
    boot.write_text(f"{uuid.uuid4()}\n")
    clock(os.environ.get("SLOW", "ab"), 0 if CONTROL else -5)
    time.sleep(4)
    lab.ebb("chaos", "revive", *[M[z] for z in os.environ.get("BACK", "ab")])
    began, gaps, errors = now(), {}, collections.Counter()
    KINDS = {
        "SET EX": lambda t: ("SET", t + "new", 1, "EX", 9),
        "GET of a key with a life": lambda t: ("GET", t + "old"),
        "SET": lambda t: ("SET", t + "plain", 1),
    }

    def work(n):
        kind, c, last = list(KINDS)[n % 3], Client(lab.url, 2), began
        while now() < began + 55:
            reply = c.call(*KINDS[kind](tags[n // 3]))
            gaps[kind, n // 3] = max(gaps.get((kind, n // 3), 0), now() - last)
            if isinstance(reply, Refusal):
                errors[reply[:110]] += 1
            else:
                last = now()
            time.sleep(0.2)

    threads = together(60, work)
    for at in (8, 14, 20, 28, 40):
        time.sleep(max(0, began + at - now()))
        lab.say(f"{at} s: epochs {[s['epoch'] for s in lab.json('shards', 'db')]}")
    finish(threads)
    for kind in KINDS:
        lab.say(f"longest outage of {kind}, by shard: {[round(gaps[kind, n]) for n in range(20)]}")
    lab.say(str(errors.most_common(6)))
    lab.figure = f"the longest outage was {max(gaps.values()):.0f} s"
    lab.expect(max(gaps.values()) < 8, "every shard serves within 8 s")
