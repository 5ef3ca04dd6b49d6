#!/usr/bin/env python3
"""Causes one fault in a throwaway cluster under load, and keeps it up, so that a person can practise naming it.

    EBB_BIN=target/release/ebb PYTHONPATH=regressions/support regressions/measures/cause_a_fault.py slow-zone

It prints the home, for `ebb --home`, and the link to the page. It says what the fault was only when it ends.
"""

import argparse

import faults
from harness import *

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("fault", choices=[*faults.FAULTS, "random", "none"])
parser.add_argument("--minutes", type=float, default=6, help="how long the fault lasts, unless SIGTERM ends it")
parser.add_argument("--rate", type=int, default=3000, help="requests a second")
options = parser.parse_args()
own_mounts()

with Lab() as lab:
    faults.start(lab, options.rate)
    # Ebb compares the latency with what it has seen before.
    time.sleep(25)
    name = random.choice(list(faults.FAULTS)) if options.fault == "random" else options.fault
    words, end = faults.FAULTS.get(name, lambda _: ("no fault", lambda: None))(lab)
    lab.say(
        f"it has begun: ebb --home {lab.home} status db; the page is at {lab.ebb('ui', '--no-open').stdout.strip()}"
    )
    signal.alarm(0)
    try:
        time.sleep(60 * options.minutes)
    except (TimeoutError, KeyboardInterrupt):
        pass
    end()
    lab.figure = f"the fault was {name}: {words}"
