# An idle shard's follower was never told of the last commit (open)

**Found by** the simulator, on seed 45056579 of 100,000 at 983b7f6.

**How it shows.** At the end a follower's tree had a key's last value but one. The write was synced in all three logs, and no client got a wrong answer.

**Likely cause,** from the trace. Two appends were reordered, so the primary probed the follower. The answer came after a later acknowledgement, and the primary then sent it nothing more, not even the
commit index. The next write would. No fix was tried.

**Test.** `a_follower_hears_of_the_last_commit_though_its_answers_were_reordered` in the simulator's tests, which is expected to fail.
