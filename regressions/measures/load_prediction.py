#!/usr/bin/env python3
"""A dry run's load, against the load and the highest throughput after that very shrink (journal/load.md).

Each member has one processor to itself, and everything else has the rest, so it needs about 16.
"""

import os
import subprocess

from harness import *

PROCESSORS = sorted(os.sched_getaffinity(0))
SIZES = 6, 4, 3


def bench(lab, seconds, *pace):
    words = ["bench", "db", "--duration", f"{seconds}s", "--keys", 20000, "--skew", 0, "-o", "json", *pace]
    return subprocess.Popen(
        [EBB, "--home", lab.home, *map(str, words)], env=lab.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    )


def pin_members(lab):
    members = [pod["pid"] for pod in lab.get("pods").values() if pod["role"] == "member"]
    for pid, processor in zip(members, PROCESSORS):
        subprocess.run(["taskset", "-a", "-p", "-c", str(processor), str(pid)], stdout=subprocess.DEVNULL, check=True)


def highest_rate(lab):
    load, rates = bench(lab, 6, "--clients", 64, "--pipeline", 64), []
    for _ in range(5):
        time.sleep(1)
        rates.append(lab.status()["load"]["requestsPerSecond"])
    load.communicate()
    return sorted(rates)[-2]


def forecast(lab, rate, members):
    """The present load, and that with this many members."""
    load = bench(lab, 23, "--rate", rate)
    time.sleep(21)
    figures = lab.json("scale", "db", "--members", members, "--dry-run", "--force")["clusters"][0]["load"]
    load.communicate()
    return figures["before"], figures["after"]


os.sched_setaffinity(0, PROCESSORS[SIZES[0] :])
with Lab() as lab:
    signal.alarm(280)
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=SIZES[0], coordinators=3, shards=48)
    pin_members(lab)
    highest = highest_rate(lab)
    rates, predicted, errors = [int(highest * share) for share in (0.3, 0.55)], {}, []
    for members, fewer in zip(SIZES, (*SIZES[1:], SIZES[-1])):
        lab.scale(members, "--force")
        lab.converges(60, members)
        highest = highest_rate(lab)
        for rate in rates:
            shown, next_size = forecast(lab, rate, fewer)
            lab.say(
                f"{members} members at {rate}/s: predicted {predicted.get(rate, 0):.2f}, shown {shown:.2f}, "
                f"and {rate / highest:.2f} of their highest rate of {highest}/s"
            )
            errors += [abs(predicted[rate] * highest / rate - 1)] if rate in predicted else []
            predicted[rate] = next_size
    lab.figure = f"predictions were off by {', '.join(f'{error:.0%}' for error in errors)}"
