# Open: `ebb recover` can start shards empty that nobody was shown

**Found by** an independent test of the known bugs, by a model.

**How it showed.** `status`, and a dry run from another home, named a shard's last copy. That disk then went away, and the command started the shard empty. All 100 keys were gone.

**Cause.** Only a file in the caller's home binds the command, and a dry run that lists nothing leaves none.

**Planned fix.** The orchestrator stores the best that `status` or any dry run has shown, and holds a command with no dry run of its own to that.

**Test.** The script of this name, which is expected to fail.
