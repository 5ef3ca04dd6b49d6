# Wrong clock hides earlier cuts

Found by an independent test of backups, by a model.

- **How it showed.** After 8 s of a clock a day behind, an earlier time restored later data.
- **Cause.** The search assumed that dates rise.
- **Fix.** See [choosing a cut](../choosing-a-cut.md).
- **Test.** A story in `crates/backup/src/tests`, and the script.
- **Cost.** `--at` reads all steps of a series.
