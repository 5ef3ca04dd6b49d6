# A restored home passed for current once its members had been removed

Found by an independent test of the operator's tools, by a model.

**How it showed.** A home was backed up, its hosts were retired, and a key was overwritten. With the backup put back, and no reboot, the key had its old value and `status` said safe.

**Cause.** A member's marks were deleted with its volume, so a folder that came back looked as it does after a reboot.

**Fix.** The marks stay. They go only with `--destroy-data`, after which no write is left to lose, and a backup that is put back is meant to serve.

**Cost.** About 12 KiB of the host's memory for each removed member, until a reboot.

**Test.** The script of this name.
