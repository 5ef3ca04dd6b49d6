# `ebb recover` started shards empty that nobody was shown

**Found by** an independent test of the known bugs, by a model.

**How it showed.** `status`, and a dry run from another home, named a shard's last copy. That disk then went away, and the command started the shard empty. All 100 keys were gone.

**Cause.** Only a file in the caller's home bound the command.

**Fix.** The orchestrator stores the last dry run, whoever made it. Before `status` says that a recovery loses nothing, it stores those shards' best copies too. The command is held to
that as well as to its home's file. A new dry run replaces it, and a recovery or a converged status clears it.

**Not chosen.** Demanding a dry run before every command would break scripts that follow the manual of 0.4.0. Someone who was shown nothing, and accepts the loss, still gets it.

**Cost.** While it makes that promise, `status` asks every member, for up to a second. The row is of format 2, so until an upgrade is finalized only the home's file binds.

**Test.** `a_promise_of_status_outlasts_a_restart_and_binds_until_a_dry_run_shows_worse`, and the script of this name.
