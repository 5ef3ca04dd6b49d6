#!/usr/bin/env python3
"""While every replica's disk fails its reads, `status` must point to those disks, and not to `ebb recover`.

strace injects EIO into each read of a table, and no byte changes. Once the errors end, the cluster must converge by itself.

--flaky fails only every third read. --control has the errors on two of the three members. Needs strace.
"""

from harness import *

CONTROL, FLAKY = "--control" in sys.argv, "--flaky" in sys.argv

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(40)
    pods = [(name, pod["pid"]) for name, pod in lab.get("pods").items() if pod["role"] == "member"]
    tables = lambda name: list(lab.home.glob(f"hosts/*/volumes/{name}.*/data/*.table"))
    assert lab.until(lambda: all(tables(name) for name, _ in pods), 70, 0.2), "no flush came"
    time.sleep(2)
    strace = [
        "strace",
        "-fqq",
        "-o/dev/null",
        "-etrace=read,pread64,preadv2",
        "-einject=read,pread64,preadv2:error=EIO" + (":when=1+3" if FLAKY else ""),
    ]
    tracers = [
        subprocess.Popen([*strace, "-p", str(pid), *(f"-P{path}" for path in tables(name))])
        for name, pid in pods[: 2 if CONTROL else 3]
    ]
    lab.children += tracers
    time.sleep(1)
    keys = list(lab.filled)
    for key in keys[:: len(keys) // 8]:
        Client(lab.url, 1).insist([("GET", key)], time.monotonic() + 1)

    helps = []
    for turn in range(20 if FLAKY else 4):
        time.sleep(0.5 if FLAKY else 2)
        if FLAKY:
            Client(lab.url, 1).insist([("GET", key) for key in keys[turn::100]], time.monotonic() + 0.3)
        blockers = lab.status()["blockers"]
        lab.say(str([(it["cause"], it["help"]) for it in blockers]))
        helps.append(" ".join(it["help"] or "" for it in blockers))
    if FLAKY:
        shown = lab.ebb("recover", "db", "--dry-run", check=False)
        lab.say(shown.stdout + shown.stderr)
        lab.expect("are deleted" not in shown.stdout, "`ebb recover` offers to delete nothing")
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    lab.figure = f"status suggested {helps}"
    lab.expect(not any("recover" in it for it in helps), "no status suggests a recovery")
    # The reads that succeed may have been enough to write the tables again.
    has_healed = FLAKY and not blockers
    lab.expect(CONTROL or has_healed or "ebb logs" in helps[-1], "status points to a member's log")
    lab.expect(lab.converges(40), "the cluster converges once the errors end")
