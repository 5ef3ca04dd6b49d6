# An idle shard's follower was never told of the last commit

**Found by** the simulator, on seed 45056579 of 100,000 at 983b7f6.

**How it showed.** At the end a follower's tree had a key's last value but one. The write was synced in all three logs, and no client got a wrong answer.

**Cause.** A probe stops the stream to a follower until its answer says where to go on, and was repeated only while the follower owed an acknowledgement. A late acknowledgement could settle that debt first. If the
answer was then lost, or named a place that the primary's log had since dropped, the stream stayed stopped until the next request.

**Fix.** A stream that isn't flowing is probed until it is. A sound shard sends nothing more.

**Rejected.** Having followers acknowledge the commit index would also cover a connection that breaks just as the last one is sent. It would add a round trip to every write of a quiet shard, and the next read or write carries the index anyway.

**Test.** `a_follower_hears_of_the_last_commit_though_its_answers_were_reordered` in the replication stories stages both orders. The simulator's test of that name keeps the seed, whose story changes with the cores.
