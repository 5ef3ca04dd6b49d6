# One bad snapshot hides all before it

Found by an independent test of other tests' leads, by a model.

- **How it showed.** One bit hid all earlier backups.
- **Cause.** Only a snapshot led to the series before it.
- **Fix.** The steps before it lead there too.
- **Test.** A story in `crates/backup/src/tests`, and the script.
- **Cost.** None.
