# `status` denies the copy that `ebb recover` uses

**Found by** the audit, run by a model, with seed 20270109.

**How it shows.** A shard has one full replica and two stand-ins. Every host reboots, and that replica is on a disk from before the epoch. The shard rightly waits, but `status` says that no other member has a copy,
and that writes may be lost. `ebb recover` then goes on from a former replica's copy and a stand-in's log, and loses nothing. Its dry run names both.

**Cause.** `has_only_unproved_copies` doesn't count a stand-in. So `want_of_witnesses` falls back on words that it uses whenever no member is awaited.

**Fix.** The message now claims only what the leader knows: that no member which is down has a copy to wait for. It still says that writes may be lost. To say that nothing is lost, the leader would have to know that some copy connects to the stand-ins' logs.

**Test.** `status_denies_the_copy_that_recover_uses`.
