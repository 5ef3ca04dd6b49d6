# Restore drops the labels that guard

Found by an independent test of access guards, by a model.

- **How it showed.** A token for `tier!=gold` read a gold cluster's copy.
- **Cause.** A backup kept no labels.
- **Fix.** Steps have them, once the upgrade is finalized. A restore beside its original takes the original's too.
- **Test.** The script of this name.
- **Cost.** None.
