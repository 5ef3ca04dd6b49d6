# Corrected clock expires restored keys

Found by an independent test of backups, by a model.

- **How it showed.** Keys with half an hour left were absent from a restore and an export.
- **Cause.** Deadlines left a shard by an offset that omits a doubted jump.
- **Fix.** A cut adds a forward jump. A restore also compares the shard's logged time with the cut's date, which mends old backups for jumps of over 75 s. `export --from` can't know a jump's size, so it counts lives from now.
- **Test.** A unit test of `LoggedTime`, and the script.
- **Cost.** Where clocks disagree, keys live longer.
