# Unmounted backup folder is begun anew

Found by an independent test of other tests' leads, by a model.

- **How it showed.** A backup went beneath a mount point, and the mount hid it.
- **Cause.** Nothing recorded that the place had been begun.
- **Fix.** The cluster records its places, and neither makes nor fills one that is gone.
- **Test.** A story in `crates/backup/src/tests`, and the script.
- **Cost.** An emptied place needs `--take-over`.
