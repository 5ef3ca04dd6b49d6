#!/usr/bin/env python3
"""Runs a cluster through faults under load, and checks the record against each promise."""

import argparse
import shutil
import sys
import tempfile
import traceback
from pathlib import Path
from signal import SIGKILL

from home import Home
from promises import report
from record import Record
from story import tell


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
        "--keep", action="store_true", help="keep the record even if every promise held"
    )
    options = parser.parse_args()
    if not options.binary.is_file():
        parser.error(
            f"{options.binary} is not a file; `cargo build --release` makes target/release/ebb"
        )

    folder = Path(tempfile.mkdtemp(prefix=f"ebb-audit-{options.seed}-")).resolve()
    record = Record()
    # A copy, so that a build during the run changes nothing.
    home = Home(
        Path(shutil.copy(options.binary, folder / "ebb")), folder / "home", record
    )
    try:
        tell(home, options.seed, options.seconds)
    except (OSError, LookupError, TypeError, ValueError, KeyboardInterrupt):
        record.add("aborted", why=traceback.format_exc())
    finally:
        home.run("down")
        home.signal(home.processes(), SIGKILL)
        record.save(folder / "record.jsonl")

    passed = report(record)
    if passed:
        shutil.rmtree(home.path if options.keep else folder)
    if options.keep or not passed:
        print(f"The record is {folder / 'record.jsonl'}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
