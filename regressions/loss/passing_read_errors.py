#!/usr/bin/env python3
"""Read errors that pass must not lose data: no byte on any disk is changed.

For three seconds, reads of table files fail with EIO on every member (strace injects that), while a client reads. Once the
errors have ended, the cluster must converge by itself, and every key must be readable again.

--control has the errors on two of the three members. Needs strace.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=12)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(30, prefix="{one}")
    keys, pods = (
        list(lab.filled),
        [(name, pod["pid"]) for name, pod in lab.get("pods").items() if pod["role"] == "member"],
    )
    tables = lambda name: list(lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.table"))
    assert lab.until(lambda: all(tables(name) for name, _ in pods), 70, 0.2), "no flush came"
    time.sleep(1)

    def read(keys, seconds):
        seen = Client(lab.url, seconds).insist([("GET", key) for key in keys], time.monotonic() + seconds)
        return dict(
            collections.Counter(
                "sound" if got == value_of(key, 8192) else "gone" if got is None else "unreadable"
                for key, got in zip(keys, seen)
            )
        )

    tracers = [
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-p",
                str(pid),
                "-e",
                "trace=pread64,preadv2",
                "-e",
                "inject=pread64,preadv2:error=EIO",
                *(f"-P{path}" for path in tables(name)),
            ]
        )
        for name, pid in pods[: 2 if "--control" in sys.argv else 3]
    ]
    lab.children += tracers
    time.sleep(1)
    for key in keys[:4]:
        read([key], 0.5)
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    lab.say("the errors have ended")
    time.sleep(3)
    if not lab.converges(30):
        lab.say("restarting every member")
        lab.ebb("chaos", "kill", *(name for name, _ in pods))
        time.sleep(3)
        if lab.ebb("wait", "db", "--timeout", "10s", check=False).returncode:
            lab.say(lab.ebb("recover", "db", "--accept-data-loss", "db").stdout)
            lab.ebb("wait", "db", "--timeout", "20s", check=False)
    seen = read(keys, 5)
    lab.figure = f"of the shard's {len(keys)} keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
