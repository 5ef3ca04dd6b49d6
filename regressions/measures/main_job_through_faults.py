#!/usr/bin/env python3
"""The main job under the demo's load and with no cap on the drain, through the FAULT named. It must end with nothing lost,
and with no person but for the `ebb forget` of a machine that died in a power cut.

The faults are `overload` (twice what the cluster serves), `slow-zone`, `hung-disk` and `power-cut` (which the machine of the leader of
three coordinators doesn't survive). The first three come with a deletion of every pod. So does `none`.

`death` (of a survivor), `zone-crash` and `silent-zone` strike members midway, with no deletion, so that the longest stall is theirs.
MEMBERS, RATE and DATA_MB give a smaller size, and PATIENCE the seconds that the shrink may take.
Set TMPDIR to a disk with five times the data, and TIMEOUT to 900.
"""

from backups import *

FAULT = os.environ.get("FAULT", "none")
MEMBERS, RATE, DATA_MB, PATIENCE = (
    int(os.environ.get(name, default))
    for name, default in {"MEMBERS": 90, "RATE": 180_000, "DATA_MB": 8000, "PATIENCE": 400}.items()
)
MIX = "get=10,set=45,del=1,incr=4"


def bench(*words):
    command = [EBB, "--home", lab.home, "bench", "db", "-o", "json", "--mix", MIX, *map(str, words)]
    lab.children.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=progress.open("w")))
    return lab.children[-1]


def peak():
    counts = json.loads(bench("--clients", 256, "--pipeline", MEMBERS, "--duration", "5s").communicate()[0])["counts"]
    return (counts["reads"] + counts["writes"]) // 5


def cut_the_power(leavers):
    """Returns the leavers that may stay in place of the member that it takes."""
    members, leader = lab.members(), lab.status()["coordinatorHealth"]["leader"]
    dead, hosts = members[leader]["host"], list(lab.get("hosts"))
    lab.ebb("chaos", "down", *hosts)
    lab.ebb("chaos", "kill", "all")
    drop_marks(lab.root)
    lab.ebb("up", check=False)
    lab.ebb("chaos", "revive", *(host for host in hosts if host != dead))
    assert lab.until(lambda: lab.ebb("forget", dead, check=False).returncode == 0, 30, 0.5)
    neighbours = {name for name in leavers & set(members) if members[name]["zone"] == members[leader]["zone"]}
    return set() if leader in leavers else neighbours


def strike(leavers):
    members = lab.members()
    zone = [name for name, member in members.items() if member["zone"] == "e"]
    victims = [name for name in zone if name not in leavers][-1:] if FAULT == "death" else zone
    lab.ebb("chaos", "freeze" if FAULT == "silent-zone" else "down", *victims)
    lab.say(f"struck {len(victims)} members, {time.monotonic() - loaded:.0f} s into the load")
    time.sleep(12)
    lab.ebb("chaos", "heal")


def has(test):
    status = json.loads(lab.ebb("status", "db", "-o", "json", check=False).stdout or "null")
    return bool(status) and test(status)


own_mounts()
with Lab() as lab:
    signal.alarm(0)
    progress, folder = lab.root / "progress", lab.home / "hosts" / "a-1"
    if FAULT == "hung-disk":
        subprocess.run(["mkfs.ext4", "-q", lab.root / "disk.img", f"{1024 + 4 * DATA_MB}m"], check=True)
        lab.mount(folder, "-o", "loop", lab.root / "disk.img")
        folder.chmod(0o700)
    lab.ebb("up", "--hosts", ",".join(f"{zone}={MEMBERS // 5}" for zone in "abcde"))
    lab.create(members=MEMBERS, coordinators=3 if FAULT == "power-cut" else 5, replaceAfter="30s")
    rate = 2 * peak() if FAULT == "overload" else RATE
    load = bench("--rate", rate, "--data", f"{DATA_MB}MB", "--duration", "1h")
    lab.until(lambda: "p99" in progress.read_text() or load.poll() is not None, 600)
    lab.say("loaded")
    loaded = time.monotonic()
    time.sleep(5)
    try:
        if FAULT == "slow-zone":
            lab.ebb("chaos", "slow", "e", "--disk", "100ms")
        if FAULT == "hung-disk":
            subprocess.run(["fsfreeze", "--freeze", folder], check=True)
        began, leavers = time.monotonic(), set(lab.scale(MEMBERS * 3 // 5))
        left = lambda: PATIENCE - (time.monotonic() - began)
        is_midway = lambda status: (status["drain"] or {}).get("bytesMoved", 0) > DATA_MB * 600_000
        lab.expect(lab.until(lambda: has(is_midway), left(), 0.5), "half of the bytes move")
        lab.show()
        stand_ins = set()
        if FAULT == "power-cut":
            stand_ins = cut_the_power(leavers)
        elif FAULT in ("death", "zone-crash", "silent-zone"):
            strike(leavers)
        else:
            lab.children.append(subprocess.Popen([EBB, "--home", lab.home, "delete", "pods", "--all"]))
        have_gone = lambda: len(kept := leavers & set(lab.get("volumes"))) <= 1 and kept <= stand_ins
        lab.expect(lab.until(have_gone, left(), 1), "the leavers' volumes go")
        took = time.monotonic() - began
        lab.converges(max(1, int(left())), MEMBERS * 3 // 5)
        converged = time.monotonic() - began
        load.send_signal(signal.SIGINT)
        report = json.loads(load.communicate()[0])
    finally:
        if FAULT == "hung-disk":
            subprocess.run(["fsfreeze", "--unfreeze", folder])
    lab.expect(load.returncode == 0, f"every answer was right, and every write reads back {report['violations']}")
    for figure in "count", "p50Ms", "p99Ms":
        lab.say(f"writes' {figure} in each 5 s: {[round(it['writes'][figure]) for it in report['windows']]}")
    lab.say(f"{rate} requests a second: {report['counts']}")
    stall = report["longestWriteStallMs"] / 1000
    lab.figure = (
        f"{FAULT}: the volumes went after {took:.0f} s, converged after {converged:.0f} s, longest stall {stall:.1f} s"
    )
