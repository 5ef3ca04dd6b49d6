#!/usr/bin/env python3
"""Six hosts of nine are switched off, and the cluster is recovered on the rest. Then those are switched off, the store is lost, and the
six start without their coordinators' logs, on clocks that are an hour behind. They are recovered too, and take writes. Then all
hosts run again. Each `--switched-off` was true.

Those writes may wait for a person, but must not be undone, and the person can then keep them. Needs `cc`. With --control the clocks are right.
"""

from harness import *

SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int failed = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec -= 3600;
    return failed;
}
"""
keys = [f"key:{n}" for n in range(100)]


def ask(commands: list) -> list:
    return Client(lab.json("endpoint", "db")["url"]).insist(commands, time.monotonic() + 20)


def recover_and_write(without: list[str], value: str) -> None:
    time.sleep(7)
    lab.say(lab.recovery(give_up=without, switched_off=True).stdout.splitlines()[-1])
    assert set(ask([("SET", key, value) for key in keys])) == {"OK"}


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=16)
    members, voters = lab.members(), lab.status()["coordinators"]
    few = list({it["zone"]: name for name, it in members.items() if name not in voters}.values())
    most = [name for name in members if name not in few]
    hosts = lambda names: [members[name]["host"] for name in names]
    lab.ebb("chaos", "down", *hosts(most))
    for name in voters:
        shutil.rmtree(pathlib.Path(lab.get("volumes")[name]["path"], "coordinator"))
    recover_and_write(most, "first")

    lab.ebb("chaos", "down", *hosts(few))
    lab.ebb("down")
    (lab.home / "orchestrator" / "store.redb").unlink()
    if "--control" not in sys.argv:
        shim = lab.root / "clock.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, text=True, check=True)
        lab.env["LD_PRELOAD"] = str(shim)
    lab.ebb("up")
    lab.ebb("chaos", "revive", *hosts(most))
    recover_and_write(few, "second")

    lab.ebb("chaos", "heal")
    time.sleep(10)
    lab.show()
    seen = collections.Counter(ask([("GET", key) for key in keys]))
    lab.figure = f"the reads gave {dict(seen)}"
    lab.expect(all(it == b"second" or isinstance(it, Refusal) for it in seen), "no write is undone")

    signal.alarm(120)  # A third recovery follows.
    plan = lab.ebb("recover", "db", "--dry-run").stdout
    lab.expect("two recoveries that knew nothing of each other" in plan, "the dry run says why the shards wait")

    lab.ebb("chaos", "down", *hosts(few))
    time.sleep(7)
    lab.recovery("--dry-run", give_up=few, switched_off=True)
    lab.recovery(give_up=few, switched_off=True)
    lab.expect(set(ask([("SET", f"{{{key}}}:later", "x") for key in keys])) == {"OK"}, "it takes writes again")
    lab.ebb("chaos", "heal")
    time.sleep(10)
    lab.expect(set(ask([("GET", key) for key in keys])) == {b"second"}, "the chosen writes stay when the rest return")
