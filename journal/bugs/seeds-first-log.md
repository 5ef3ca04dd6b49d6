# The first coordinator's log from the cluster's creation can pass for current

Known from the project's own records. It is still open, in the one case below.

**When.** The seed returns on a log from its moments as sole voter, with no mark. Every other voter's log is gone, no host's list names another voter, and
every member answers and holds no shard, nor remembers one. So all of the data is already lost, and the orchestrator's store is old or lost too. The cluster then starts again
empty, where it should wait for `ebb recover`.

**Why it stays.** Every disk and every answer is then just what a power cut during the creation leaves, so no rule can tell the two apart. A further trace on
some disk would be gone with the others. The only other rule is that a sole voter with no mark never goes on, and then a plain power cut in a new cluster's
first moments needs a person.

**What changed.** Without a reboot the seed's mark exposes that log, and marks now outlast a start on another disk, `ebb down` and a move of the home. An emptied
member whose host hasn't rebooted now also remembers that there were shards, which stops the seed (`an_emptied_member_still_knows_...` in `crates/director/tests/model/reboots.rs`).

**Test.** `with_no_trace_of_a_later_quorum_the_seeds_old_log_passes`, in `crates/coordinator/tests/simulation`, is marked as expected to fail.
