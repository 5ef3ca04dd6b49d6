#!/usr/bin/env python3
"""Runs clusters through faults under load, and checks the record against each promise."""

import argparse
import shutil
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path
from signal import SIGKILL

import short_stories
from home import Home
from promises import report
from record import Record
from story import tell

SHORT_STORIES: dict[str, Callable[[Home, int], None]] = {
    "slow": short_stories.slow_members,
    "operator": short_stories.hung_operators,
    "cap": short_stories.outrun_copies,
    "ports": short_stories.reused_ports,
    "balance": short_stories.even_shrink,
    "maps": short_stories.old_maps,
    "hardware": short_stories.broken_hardware,
    "store": short_stories.lost_store,
    "old-store": short_stories.old_store,
    "clocks": short_stories.skewed_clocks,
    "creation": short_stories.first_write,
    "config": short_stories.held_config,
    "disks": short_stories.too_few_disks,
}


def play(story: str, folder: Path, seed: int, seconds: float) -> Record:
    """In a home of its own, which is stopped however the story ends."""
    print(f"story {story}", flush=True)
    record = Record()
    home = Home(folder / "ebb", folder / story, record)
    try:
        if story in SHORT_STORIES:
            SHORT_STORIES[story](home, seed)
        else:
            tell(home, seed, seconds)
    except (OSError, LookupError, TypeError, ValueError):
        record.add("aborted", why=traceback.format_exc())
    finally:
        home.run("down")
        home.signal(home.processes(), SIGKILL)
        record.save(folder / f"{story}.jsonl")
    return record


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
    records = {
        story: play(story, folder, options.seed, options.seconds)
        for story in options.only
    }

    passed = report(records)
    if passed:
        for path in [folder / story for story in records] if options.keep else [folder]:
            shutil.rmtree(path)
    if options.keep or not passed:
        print(f"The records are in {folder}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
