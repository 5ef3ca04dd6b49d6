#!/usr/bin/env python3
"""Runs the main job, and tells from the logs when each step of its restart ended. See journal/course-of-a-restart.md.

Times are milliseconds from the request, for the median and the last of the members. $DEMO has the flags of `ebb demo`. Set TMPDIR to a
disk with five times the data.
"""

import contextlib
import datetime

from harness import *

FLAGS = os.environ.get("DEMO", "--members 90 --to 54 --rate 150000 --data 8GB --warm-up 15s").split()
STEPS = ["recreating", "killed pod demo", "started pod demo", "opened", "started member", "leading", "reached the"]


def heaps(folder: str) -> str:
    """The members' mean, in MiB."""
    sizes, members = collections.Counter(), 0
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if f"member\0{folder}" in pathlib.Path(f"/proc/{pid}/cmdline").read_text(errors="replace"):
                lines = pathlib.Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()[1:]
                sizes.update({line.split()[0]: int(line.split()[1]) for line in lines})
                members += 1
    return "{} MiB, {} in huge pages".format(*(sizes[it] // members >> 10 for it in ["Anonymous:", "AnonHugePages:"]))


with tempfile.TemporaryDirectory() as folder:
    words = [EBB, "demo", *FLAGS, "--keep", "--dir", folder, "-o", "json"]
    with open(f"{folder}/report", "w") as output:
        demo = subprocess.Popen(words, stdout=output, stderr=subprocess.PIPE, text=True)
    times = collections.defaultdict(list)
    for note in demo.stderr:
        if "Shrinking" in note:
            time.sleep(float(os.environ.get("LOOK_AFTER", "10")))
            print(f"a heap in the drain has {heaps(folder)}")
        if "Deleting every pod" in note:
            began = time.time()
        # The leavers' logs go with them.
        if "takes writes again" in note:
            logs = [*pathlib.Path(folder).glob("*/hosts/*/*log"), *pathlib.Path(folder).glob("*/hosts/*/pods/*/*log")]
            for line in (line for log in logs for line in log.read_text().splitlines() if line.startswith("20")):
                at = datetime.datetime.fromisoformat(line.split()[0]).timestamp() - began
                for step in (step for step in STEPS if f" {step}" in line and at > 0):
                    times[step].append(round(at * 1000))
    demo.wait()
    report = json.loads(pathlib.Path(folder, "report").read_text())
for step, ends in sorted(times.items(), key=lambda it: max(it[1])):
    print(f"{step}: {sorted(ends)[len(ends) // 2]}; {max(ends)}")
print(f"write p99 in each 5 s: {[round(it['writes']['p99Ms']) for it in report['latency']['windows']]}")
print(f"shrink {report['shrinkSeconds']:.1f} s, writes back after {report['deletion']['writableSeconds']:.2f} s")
sys.exit(demo.returncode)
