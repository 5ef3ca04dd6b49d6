#!/usr/bin/env python3
"""A pause is in force when the command returns, unless it warns (docs/runbook.md).

A restore is held up by a missing object, so that the pause is sure to come in time. It is paused, and the object is put back.
It must not finish before `ebb resume`. A pause that is refused or warns is fine. With --control the object returns after the resume.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=8, members=3, coordinators=3)
    lab.ebb("backup", "create", "db", "--to", f"file://{lab.root}/backup")
    table = max((lab.root / "backup/tables").rglob("*-*"), key=lambda path: path.stat().st_size)
    aside = table.rename(lab.root / "aside")
    lab.ebb("restore", "copy", "--from", f"file://{lab.root}/backup")
    time.sleep(1.5)
    paused = lab.ebb("pause", "copy", check=False)
    if "--control" not in sys.argv:
        aside.rename(table)
    has_finished = lab.until(lambda: lab.ebb("endpoint", "copy", check=False).returncode == 0, 10)
    lab.figure = f"`ebb pause` said {(paused.stdout + paused.stderr).strip()!r}; restored meanwhile: {has_finished}"
    lab.expect(paused.stderr or not has_finished, "the pause holds the restore")
    lab.ebb("resume", "copy")
    if aside.exists():
        aside.rename(table)
    lab.expect(
        lab.until(lambda: lab.ebb("endpoint", "copy", check=False).returncode == 0, 20), "it finishes in the end"
    )
