#!/usr/bin/env python3
"""What clients of 15 members see of each grey failure, at 3,000 requests a second. FAULTS names some, with commas between."""

from harness import *

LASTS = 12


def slow(lab: Lab, members: list[str], *how: str) -> None:
    lab.ebb("chaos", "slow", *members, *how)
    time.sleep(LASTS)


def pause(lab: Lab, member: str, seconds: float, every: float) -> None:
    pid = lab.get("pods")[member]["pid"]
    for _ in range(int(LASTS // every)):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(pid, signal.SIGCONT)
        time.sleep(every - seconds)


with Lab() as lab:
    signal.alarm(0)
    lab.ebb("up")
    faults = {
        "none": lambda: time.sleep(LASTS),
        "frozen": lambda: pause(lab, one, LASTS, LASTS),
        "pauses": lambda: pause(lab, one, 0.7, 3),
        "hung-disk": lambda: slow(lab, [one], "--disk", "60s"),
        "slow-link": lambda: slow(lab, [one], "--link", "50ms"),
        "zone-disks": lambda: slow(lab, zone, "--disk", "100ms"),
        "zone-links": lambda: slow(lab, zone, "--link", "50ms"),
    }
    for name in os.environ.get("FAULTS", ",".join(faults)).split(","):
        lab.create(members=15)
        status, members = lab.status(), lab.members()
        other = max({it["zone"] for it in members.values()} - {members[status["coordinatorHealth"]["leader"]]["zone"]})
        zone = [name for name, it in members.items() if it["zone"] == other]
        one = next(name for name in zone if name not in status["coordinators"])
        load = ["bench", "db", "--rate", "3000", "--keys", "10000", "--duration", f"{LASTS + 7}s", "-o", "json"]
        lab.children.append(bench := subprocess.Popen([EBB, "--home", lab.home, *load], stdout=subprocess.PIPE))
        time.sleep(6)
        faults[name]()
        complaints = lab.complaints()
        report = json.loads(bench.communicate()[0])
        late = [it["atSeconds"] - 6 for it in report["timeline"] if it["writes"]["p99Ms"] > 90]
        lab.say(
            f"{name}: longest stall {report['longestWriteStallMs']:.0f} ms; p99 over 90 ms for {len(late) / 4} s, "
            f"last at {max(late, default=0):.2f} s; {sum(it['epoch'] - 1 for it in lab.json('shards', 'db'))} epoch changes; "
            f"{complaints[:300]}"
        )
        lab.expect(bench.returncode == 0, "every answer is right")
        lab.ebb("chaos", "heal")
        lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
    lab.figure = "the figures are in the log"
