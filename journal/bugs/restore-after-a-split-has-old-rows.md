# Restore after a split has old rows

Found by an independent test of backups, by a model.

- **How it showed.** A quarter or more of the recent changes were undone in a restore, with no fault.
- **Cause.** Both halves of a split list their parent's chunks. The reader loaded all their rows for each half, so the second half's old rows won.
- **Fix.** A table's row counts only for the piece that owns its slot. This mends existing backups.
- **Test.** The seeded test in `crates/backup/src/tests`, which fails at its first seed without the fix, and the script.
- **Cost.** None.
