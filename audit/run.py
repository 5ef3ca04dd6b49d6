#!/usr/bin/env python3
"""Runs clusters through faults under load, and checks the record against each promise."""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from play import SHORT_STORIES
from promises import judge, report
from record import Event, Record, now

# Nobody else sees these stories' file systems or network, and they go when the story ends.
UNSHARE = ["unshare", "--mount", "--map-current-user", "--keep-caps"]
NAMESPACES = {"full-disks": UNSHARE, "machines": [*UNSHARE, "--net"]}


def play(story: str, folder: Path, seed: int, seconds: float) -> Event:
    start, program = now(), [sys.executable, Path(__file__).with_name("play.py")]
    words = [*NAMESPACES.get(story, []), *program, folder, story, seed, seconds]
    code = subprocess.call(list(map(str, words)))
    print(f"story {story} took {now() - start:.0f} s", flush=True)
    if code:
        return judge(Record([{"kind": "aborted", "why": f"it exited {code}"}]))
    return dict(json.loads((folder / f"{story}.verdict").read_text()))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the ebb binary")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--seconds",
        type=float,
        default=300,
        help="the least time to go on with rounds of faults",
    )
    parser.add_argument(
        "--keep",
        action="store_true",
        help="keep the records even if every promise held",
    )
    parser.add_argument("--jobs", type=int, default=1, help="stories at a time")
    stories = ["main", *SHORT_STORIES]
    parser.add_argument(
        "--only",
        nargs="+",
        choices=stories,
        default=stories,
        help="play just these stories",
    )
    options = parser.parse_args()
    if not options.binary.is_file():
        parser.error(
            f"{options.binary} is not a file; `cargo build --release` makes target/release/ebb"
        )

    folder = Path(tempfile.mkdtemp(prefix=f"ebb-audit-{options.seed}-")).resolve()
    # A copy, so that a build during the run changes nothing.
    shutil.copy(options.binary, folder / "ebb")
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = pool.map(
            lambda story: play(story, folder, options.seed, options.seconds),
            options.only,
        )
        records = dict(zip(options.only, verdicts))

    passed = report(records)
    if options.keep or not passed:
        print(f"The records are in {folder}")
    else:
        shutil.rmtree(folder)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
