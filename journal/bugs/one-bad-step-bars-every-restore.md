# One bad step bars every restore

Found by an independent test of other tests' leads, by a model.

- **How it showed.** One bit in the newest step or the head barred every time.
- **Cause.** Readers began only from those.
- **Fix.** They fall back on the newest sound step in a listing. With no `--at`, a restore names the damage and the last sound cut.
- **Test.** A story in `crates/backup/src/tests`, and the script.
- **Cost.** None.
