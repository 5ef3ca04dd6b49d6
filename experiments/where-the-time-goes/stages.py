#!/usr/bin/env python3
"""On the control machine: twice a second, records each member's stage and bytes, and keeps the latest ledger and shards.

usage: stages.py CLUSTER FOLDER     ($EBB_BIN and $EBB_HOME are set)
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path


def ebb(*args: str) -> str:
    try:
        done = subprocess.run(
            [os.environ["EBB_BIN"], *args, "-o", "json"],
            capture_output=True,
            text=True,
            timeout=10,
            check=False,
        )
    except subprocess.TimeoutExpired:
        return ""
    return done.stdout if done.returncode == 0 else ""


def main() -> None:
    name, folder = sys.argv[1], Path(sys.argv[2])
    was_changing = False
    with open(folder / "stages.jsonl", "a") as out:
        while True:
            time.sleep(0.5 - time.time() % 0.5)
            if not (text := ebb("status", name)):
                continue
            status = json.loads(text)
            is_changing = (
                any(member["stage"] for member in status["members"])
                or not status["converged"]
            )
            if is_changing or was_changing or time.time() % 10 < 0.5:
                members = [
                    [
                        m["host"],
                        m["zone"],
                        m["stage"],
                        m["bytes"] >> 20,
                        m["primaries"],
                        m["up"],
                        m["sidelined"],
                    ]
                    for m in status["members"]
                ]
                kept = {
                    key: status.get(key)
                    for key in ("converged", "drain", "shards", "waitingOn", "warnings")
                }
                print(
                    json.dumps(
                        {"t": round(time.time(), 2), **kept, "members": members},
                        separators=(",", ":"),
                    ),
                    file=out,
                    flush=True,
                )
            if was_changing and not is_changing:
                for what in ("ledger", "shards", "clients"):
                    (folder / f"{what}-{time.time():.0f}.json").write_text(
                        ebb(what, name)
                    )
            was_changing = is_changing


if __name__ == "__main__":
    main()
