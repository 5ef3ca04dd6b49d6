# Keeping a replaced program could stop a home

**Found by** a model's independent test of [the fix that keeps it](newer-package-and-a-restart.md). No release had it.

**How it showed.** On a `noexec` mount, every `ebb up` failed after a newer package was installed. On a nearly full disk, the copy took the last byte, and deletions timed out.

**Cause.** The copy was made whatever the disk.

**Fix.** None is made where it couldn't run, or where it would leave under 256 MiB. Such a home then starts the newer program, as with 0.6.0.

**Tests.** `newer_package_stops_a_noexec_home` and `newer_package_takes_a_full_disks_last_room`.
