# Keep deletes a running restores tables

Found by an independent test of the known bugs, by a model.

- **How it showed.** An accepted restore lost its only source.
- **Cause.** Pruning knew nothing of restores.
- **Fix.** A restore leaves a hold in the place.
- **Test.** A story in `crates/backup/src/tests`, and the script.
- **Cost.** A forgotten hold keeps old backups, with a warning.
