# Trial copy takes productions backup

Found by an independent test of the known bugs, by a model.

- **How it showed.** After a drill, production's backup had stopped, and restored the drill's data.
- **Cause.** Silence for 15 s passed for permission.
- **Fix.** See [rights to a backup](../rights-to-a-backup.md).
- **Test.** A story in `crates/backup/src/tests`, and the script.
- **Cost.** A moved home needs `--take-over`.
