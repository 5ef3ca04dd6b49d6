#!/usr/bin/env python3
"""Measures the control plane's work while clusters are created, rest, lose every pod, shrink by two fifths and grow back.

$CLUSTERS, $MEMBERS and $HOSTS set the size, and $PHASES which of rest, restart, shrink and grow follow the creation. Only the first
cluster is resized, with $MIB of data a member and $RATE checked requests a second. Processor time is in ms for each member, and for
`rest` in each 10 s. $PROFILE names a folder for a `perf` recording of each phase.

    MEMBERS=1000 HOSTS=1000 TIMEOUT=900 LOGS=/tmp/logs regressions/run measures/control_plane.py
"""

import contextlib

from harness import *

clusters, members, hosts, mib, rate = (
    int(os.environ.get(name, default))
    for name, default in [("CLUSTERS", 1), ("MEMBERS", 100), ("HOSTS", 100), ("MIB", 1), ("RATE", 5000)]
)
phases = os.environ.get("PHASES", "rest,restart,shrink,grow").split(",")
names = ["db"] + [f"other{number}" for number in range(1, clusters)]
patience = ["--timeout", os.environ.get("PATIENCE", "120s")]
ROLES = ["orchestrator", "operator", "agent", "gateway", "member"]


def counters() -> collections.Counter:
    counts = collections.Counter()
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            words = pathlib.Path(f"/proc/{pid}/cmdline").read_text(errors="replace").split("\0")
            if words[1:2] == ["internal"] and words[3].startswith(str(lab.home)):
                stat = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                counts[words[2]] += 10 * (int(stat[11]) + int(stat[12]))
                # The children that an agent has lost were nearly all members.
                counts["member"] += 10 * (int(stat[13]) + int(stat[14]))
                counts["threads"] += int(stat[17])
    labels, values = [
        line.split() for line in pathlib.Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    ]
    counts["dials"] = int(values[labels.index("ActiveOpens")])
    loopback = next(
        line.split() for line in pathlib.Path("/proc/net/dev").read_text().splitlines() if line.split()[0] == "lo:"
    )
    counts["bytes"], counts["packets"] = int(loopback[1]), int(loopback[2])
    return counts


def time_status(times: list[float], stop: threading.Event) -> None:
    while not stop.wait(1):
        began = time.monotonic()
        lab.ebb("status", "db", check=False)
        times.append(time.monotonic() - began)


@contextlib.contextmanager
def phase(name: str):
    times, stop, perf = [0.0], threading.Event(), None
    if folder := os.environ.get("PROFILE"):
        perf = subprocess.Popen(["perf", "record", "-qag", "-F", "29", "-o", f"{folder}/{name}.perf"])
        lab.children.append(perf)
    asker = threading.Thread(target=time_status, args=(times, stop), daemon=True)
    before, began = counters(), time.monotonic()
    asker.start()
    try:
        yield
    finally:
        took, after = time.monotonic() - began, counters()
        stop.set()
        asker.join()
        each = {key: (after[key] - before[key]) / (clusters * members) for key in [*after, *ROLES]}
        lab.say(
            f"{name}: {took:.1f} s; ms {', '.join(f'{role} {each[role]:.1f}' for role in ROLES)}; "
            f"{each['bytes'] / 1000:.0f} kB, {each['packets']:.0f} packets, {each['dials']:.1f} dials; "
            f"{after['threads']} threads; status {max(times):.2f} s"
        )
        if perf:
            perf.terminate()
            perf.wait()


def stored() -> str:
    """The space that volumes take, by the kinds of their files."""
    sizes = collections.Counter()
    for folder, _, files in os.walk(lab.home / "hosts"):
        for file in files if "/volumes/" in folder else []:
            kind = "".join(it for it in f"{folder}/{file}".split("/volumes/")[1].partition("/")[2] if not it.isdigit())
            with contextlib.suppress(OSError):
                sizes[kind] += os.stat(f"{folder}/{file}").st_blocks * 512
    return ", ".join(f"{kind} {size // MIB} MiB" for kind, size in sizes.most_common(4))


with Lab() as lab:
    signal.alarm(0)
    with phase("up"):
        lab.ebb("up", "--hosts", ",".join(f"{zone}={hosts // 5}" for zone in "abcde"))
    with phase("create"):
        for name in names:
            lab.ebb("apply", "-f", "-", stdin=lab.spec(name, members=members))
        lab.ebb("wait", "--all", *patience)
    if "rest" in phases:
        time.sleep(3)
        with phase("rest"):
            time.sleep(10)
        port = (lab.home / "orchestrator" / "address").read_text().strip().rpartition(":")[2]
        sockets = subprocess.check_output(["ss", "-Htn", "state", "established", f"sport = :{port}"], text=True)
        lab.say(f"the orchestrator has {len(sockets.splitlines()) / hosts:.1f} connections for each host")
    if "restart" in phases:
        with phase("restart"):
            lab.ebb("delete", "pods", "--all", "--new-addresses")
            lab.ebb("wait", "--all", *patience)
    if "shrink" in phases:
        lab.ebb("bench", "db", "--data", f"{mib * members // 3}MiB", "--value-size", "1KiB", "--duration", "1s")
        words = [EBB, "--home", lab.home, "bench", "db", "--duration", "30m", "--rate", str(rate)]
        lab.children.append(load := subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        time.sleep(3)
        for name, size in [("shrink", members * 3 // 5), ("grow", members)]:
            if name in phases:
                with phase(name):
                    lab.ebb("scale", "db", "--members", size)
                    lab.ebb("wait", "db", *patience)
        load.send_signal(signal.SIGINT)
        lab.say(stored())
        lab.expect(load.wait(60) == 0, "every answer was right")
    lab.figure = f"{clusters} of {members} members on {hosts} hosts"
