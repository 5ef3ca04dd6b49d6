#!/usr/bin/env python3
"""A cluster shrinks by two fifths under checked load at twice what it can serve, and every pod is deleted midway.

It must converge with no person, lose nothing, and serve a light load promptly afterwards. MEMBERS, CORES, MIB and
CONNECTIONS set its size. With --control the load is half of what it can serve.
"""

from harness import *

MEMBERS, CORES, DATA_MIB, CONNECTIONS = (
    int(os.environ.get(name, default))
    for name, default in {"MEMBERS": 15, "CORES": 2, "MIB": 200, "CONNECTIONS": 2000}.items()
)
STAYING, TIMES = MEMBERS * 3 // 5, 0.5 if "--control" in sys.argv else 2
LIMIT_SECONDS = 80 + DATA_MIB // 10
ALL_CORES = sorted(os.sched_getaffinity(0))


def bench(*words):
    """On any processor, so that it keeps to its schedule."""
    command = ["taskset", "-c", ",".join(map(str, ALL_CORES)), EBB, "--home", lab.home, "bench", "db", "-o", "json"]
    command += ["--keys", "50000", *map(str, words)]
    lab.children.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
    return lab.children[-1]


def counts_of(load):
    report = json.loads(load.communicate()[0])
    lab.expect(load.returncode == 0, f"every answer was right, and every write reads back {report['violations']}")
    return {"served": report["counts"]["reads"] + report["counts"]["writes"], **report["counts"]}


os.sched_setaffinity(0, ALL_CORES[-CORES:])
with Lab() as lab:
    signal.alarm(3 * LIMIT_SECONDS)
    lab.start("--hosts", ",".join(f"{zone}={max(1, MEMBERS // 30)}" for zone in "abcde"), members=MEMBERS, mib=DATA_MIB)
    peak = counts_of(bench("--clients", 64, "--pipeline", 16 * CORES, "--duration", "5s"))["served"] / 5
    load = bench("--rate", int(TIMES * peak), "--connections", CONNECTIONS, "--duration", "1h")
    began = time.monotonic()
    time.sleep(5)

    lab.scale(STAYING)
    lab.until(lambda: lab.status()["drain"]["bytesMoved"] > DATA_MIB * MIB // 3, LIMIT_SECONDS / 2, step=0.3)
    lab.show()
    lab.ebb("delete", "pods", "--all")
    lab.converges(LIMIT_SECONDS, STAYING)
    took = time.monotonic() - began
    load.send_signal(signal.SIGINT)
    counts = counts_of(load)
    after = counts_of(bench("--rate", 200, "--duration", "2s"))
    lab.expect(after["retries"] + after["uncertain"] + after["failed"] == 0, "nothing is refused afterwards")
    lab.figure = f"{TIMES} times {peak:.0f}/s: the shrink took {took - 5:.0f} s; {counts}"
