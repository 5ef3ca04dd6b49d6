#!/usr/bin/env python3
"""Runs a case of `hosts_that_cannot_keep_up.py`, and counts the seconds in which each other signal would have moved a client.

Use a release that moves nobody, such as 0.6.0. The cases `gateway` and `host` then fail, as they should.
A rule fires once its signal has held for three seconds in a row.
"""

import runpy
import statistics

from harness import *
from processors import Processors

SCRIPT = pathlib.Path(__file__).with_name("hosts_that_cannot_keep_up.py")
SECONDS = 20
# Each takes one host's figures, and the medians of the other hosts with clients.
RULES = {
    "the busiest loop runs or is queued 90% of the time": lambda own, _: own["busy"] >= 0.9,
    "a loop is queued 30% of the time": lambda own, _: own["queued"] >= 0.3,
    "that, and twice as long as the others": lambda own, usual: own["queued"] >= max(0.3, 2 * usual["queued"]),
    "a read takes three times as long as at the others": lambda own, usual: own["read"] >= 3 * usual["read"] + 0.005,
    "the host's member is starved": lambda own, usual: 1 - own["member"] < 0.6 * (1 - usual["member"]),
}
seconds: list[dict[str, dict[str, float]]] = []


def times(pid: int, name: str) -> list[list[float]]:
    threads = sorted(pathlib.Path(f"/proc/{pid}/task").iterdir())
    chosen = [it for it in threads if (it / "comm").read_text().strip() == name] if name else threads[:1]
    return [[int(n) / 1e9 for n in (it / "schedstat").read_text().split()[:2]] for it in chosen]


def watch(processors: Processors, row: dict, figures: dict[str, float]) -> None:
    ip, port = row["belongsAt"].split(":")
    link = Link((ip, int(port)), Client(processors.lab.url).password, 30)
    [gateway], [member] = (processors.of_host(row["hosts"][0], role) for role in ("gateway", "member"))
    while len(seconds) < SECONDS:
        began, before, took = (
            time.monotonic(),
            times(gateway, "gateway") + times(member, ""),
            [],
        )
        while (now := time.monotonic()) < began + 1:
            link.call("GET", random.random())
            took.append(time.monotonic() - now)
            time.sleep(0.02)
        span, after = (
            time.monotonic() - began,
            times(gateway, "gateway") + times(member, ""),
        )
        *loops, of_member = ([(b - a) / span for a, b in zip(*it)] for it in zip(before, after))
        figures.update(
            busy=max(map(sum, loops)),
            queued=max(it[1] for it in loops),
            member=of_member[1],
        )
        figures["read"] = statistics.mean(took)


def record(processors: Processors) -> None:
    lab = processors.lab
    lab.until(lambda: hasattr(lab, "url"), 60)
    time.sleep(8)
    rows = lab.json("clients", "db", "--by-address")
    latest: dict[str, dict[str, float]] = {row["address"]: {} for row in rows if row["address"] != "127.0.0.1"}
    for row in (it for it in rows if it["address"] in latest):
        threading.Thread(target=watch, args=(processors, row, latest[row["address"]]), daemon=True).start()
    time.sleep(8)
    for _ in range(SECONDS):
        seconds.append({address: dict(figures) for address, figures in latest.items()})
        time.sleep(1)
    for address in sorted(latest):
        means = {name: round(statistics.mean(it[address][name] for it in seconds), 3) for name in latest[address]}
        print("signals of", address, means)
    for name, rule in RULES.items():
        print(
            f"rule: {name}: moves",
            [address for address in sorted(latest) if fires(rule, address)],
            flush=True,
        )


def fires(rule, address: str) -> bool:
    def holds(second: dict[str, dict[str, float]]) -> bool:
        others = [figures for other, figures in second.items() if other != address]
        return rule(
            second[address],
            {name: statistics.median(it[name] for it in others) for name in others[0]},
        )

    return "111" in "".join(str(int(holds(it))) for it in seconds)


def start(self: Processors, lab: Lab, plain=Processors.__init__) -> None:
    plain(self, lab)
    threading.Timer(1, record, [self]).start()


Processors.__init__ = start
runpy.run_path(str(SCRIPT), run_name="__main__")
