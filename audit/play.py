"""Plays and judges one story. `run.py` starts this in a process of its own: FOLDER STORY SEED SECONDS."""

import gc
import json
import shutil
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from signal import SIGKILL

import data_stories
import fleet_stories
import machines
import repair_stories
import short_stories
from home import Home
from promises import judge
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
    "splits": data_stories.splits,
    "auto-splits": data_stories.growth_splits,
    "controllers": fleet_stories.changing_controllers,
    "witness": data_stories.sole_witness,
    "gateways": data_stories.dying_gateways,
    "hand-overs": data_stories.hand_overs,
    "outage": data_stories.long_outages,
    "resume": data_stories.interrupted_copy,
    "full-disks": fleet_stories.full_disks,
    "rollout": fleet_stories.rollout,
    "held-store": fleet_stories.lost_store_in_a_pause,
    "ledger": fleet_stories.long_ledger,
    "recall": repair_stories.recalled_members,
    "paused": repair_stories.faults_in_a_pause,
    "crowd": repair_stories.crowded_disk,
    "old-voter": repair_stories.old_coordinators,
    "machines": machines.separate_machines,
}


def play(folder: Path, story: str, seed: int, seconds: float) -> None:
    """In a home of its own, which is stopped however the story ends, and kept only if it failed."""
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
    # Collecting among a million events would slow the judge.
    gc.freeze()
    verdict = judge(record)
    (folder / f"{story}.verdict").write_text(json.dumps(verdict))
    if not verdict["aborted"] and not any(verdict["broken"].values()):
        # Mount points stay until this process has ended.
        shutil.rmtree(home.path, ignore_errors=True)


if __name__ == "__main__":
    play(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]), float(sys.argv[4]))
