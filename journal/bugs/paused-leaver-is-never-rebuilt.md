# In a pause, the replicas of a leaver that lost its disk were never rebuilt

Found by the audit. An independent test of the operator, by a model, found the trigger.

**How it showed.** A shrink was paused, and a leaver restarted on an empty disk. Its shards stayed at two copies until `ebb resume`, and `status` gave no
cause. A damaged replica on a leaver did the same, and so did either fault while moves waited for a new member.

**Cause.** While moves are held, placement keeps leavers in their shards' homes. But no copy is ordered to a leaver. So the home had no vacancy, and its
empty place was never filled.

**Fix.** Placement and the copy queue share one rule for who may be filled. A leaver that is up without its files loses its place, and that starts a new plan.
One that is only restarting keeps it.

The simulator and the director's model now check the whole kind in every run: a shard that is short of copies has a repair under way, or a blockage that names
the true cause (`ebb_protocol::neglect`). The check also found that `status` was silent while a repair waited for a source that was down. It now says so.

**Cost.** None.

**Tests.** `what_a_leaver_loses_is_rebuilt_while_moves_are_held` and `no_run_of_lasting_faults_leaves_a_shard_neglected` in the director's model, and
`regressions/outage/paused_leaver_is_never_rebuilt.py`.
