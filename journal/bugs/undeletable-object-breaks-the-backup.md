# Undeletable object breaks the backup

Found by an independent test of other tests' leads, by a model.

- **How it showed.** One busy file made every `create` fail, and replacements leave gaps.
- **Cause.** A sweep's error counted as the step's.
- **Fix.** Sweeps go past it, and have their own warning.
- **Test.** The script of this name.
- **Cost.** None.
