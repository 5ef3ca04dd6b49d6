# `ebb down` deleted the marks of a home whose disk was away

Found by an independent test of upgrade and recovery, by a model.

**How it showed.** Two machines lost their disks. Each ran `ebb down` and got its home back from a backup, with no reboot. The backups passed for current,
and about 35 of 1,030 acknowledged keys were gone.

**Cause.** `ebb down` and `ebb up` swept away the marks of every home whose folder was missing. Marks are filed by the home's path, so a home that was
moved, or restored to another path, had none either.

**Fix.** The sweep leaves marks. They go with their volume, with a home that Ebb itself deletes, or at a reboot. A member's last `launch.json`, and a
controller's link, say where its marks were, and a start at a new path takes them from there.

**Designs that were dropped.** With marks filed by cluster and member, a home and its copy would share them, and a packed home could be opened only once
between reboots. Leaving the marks at the old path too would let them vouch for a copy that has since become old.

**Cost.** A home that is deleted by hand leaves a few KiB for each member in `/dev/shm` until the next reboot. A whole home that is put back from a
backup on a machine that hasn't rebooted is noticed, and waits for `ebb recover`. If a copy of a home is started, the original has lost its marks, as
after a reboot. A backup from before a move, restored anywhere but at the home's present path, finds no marks.

A store's marks have since been [left at the old path too](second-restore-is-unnoticed.md).

**Tests.** `an_old_disk_is_noticed_after_...` in `crates/cli/tests/old_disks.rs`, those in `crates/host/src/memory.rs`, and
`regressions/loss/ebb_down_forgets_marks.py`.
