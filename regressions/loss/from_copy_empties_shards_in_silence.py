#!/usr/bin/env python3
"""`ebb up --from-copy` lacks only what "was written or asked for after the copy was made" (docs/adoption.md), or must say so.

A running home is copied folder by folder, as by `cp -a`. Midway, the hosts that are still to be copied are retired, so some shards
are in no copied folder. Every key was written before the copy began. The original is stopped, and the copy started.

--control retires the hosts after the copy.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=10)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(1, size=512)
    copy, is_control = lab.root / "copy", "--control" in sys.argv
    (copy / "hosts").mkdir(parents=True, mode=0o700)
    copy.chmod(0o700)
    cp = lambda paths, to: subprocess.run(["cp", "-a", *paths, to])

    def retire():
        hosts = [f"{zone}-2" for zone in "abcde"]
        lab.ebb("retire", *hosts)
        lab.ebb("wait", "--hosts", *hosts, "--timeout", "60s")

    cp(lab.home.glob("hosts/*-1"), copy / "hosts")
    if not is_control:
        retire()
    cp(lab.home.glob("hosts/*-2"), copy / "hosts")
    cp([path for path in lab.home.iterdir() if path.name != "hosts"], copy)
    if is_control:
        retire()
    lab.ebb("down")
    lab.home = copy
    lab.homes.append(copy)
    done = lab.ebb("up", "--from-copy", check=False)
    said = done.stdout + done.stderr
    lab.say(f"ebb up --from-copy: exit {done.returncode}\n{said}")
    lab.figure = f"exit {done.returncode}, and it named the shards"
    if "shard" not in said:
        lab.converges(40)
        lab.show()
        lab.say("\n".join(line for line in lab.ebb("events").stdout.splitlines() if "ecover" in line))
        client, keys = Client(lab.json("endpoint", "db")["url"], 6), list(lab.filled)
        gone = client.insist([("GET", key) for key in keys], time.monotonic() + 5).count(None)
        lab.figure = (
            f"exit {done.returncode}, no shard named, and {gone} of {len(keys)} keys from before the copy are gone"
        )
        lab.expect(gone == 0, "it has every key from before the copy, or says which shards it lacks")
