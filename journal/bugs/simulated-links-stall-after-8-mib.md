# A simulated link stalled once it had carried 8 MiB of replies

**Found by** the simulator: seed 70 of `--dead-machine` at 82fa27a1, with every guard on. Later commits changed what that seed does.

**How it showed.** `status says converged, but a shard takes no writes`, at 681 s. The power cut, the rollback and `ebb recover` were a false lead: the shard that they
stopped was serving again. The other shard had served all through the long wait for them. From 228 s on, its primary held each request of one gateway for 4 s and gave
it back as late. That gateway's clients had had 8.3 MB of replies from it by then.

**Cause.** The simulator was wrong, and neither the product nor the check. A member counts each reply as unsent until its caller says otherwise, and starts nothing for a
link with 8 MiB unsent. A real member calls `note_unsent` after each write to the socket. The simulated one never did.

**Fix.** The simulated member calls it with each request that it takes. Doing so with each answer would bring a closed link's record back.

**Cost.** None outside the simulator. It still has no gateway that is slow to read its link.

**Test.** `crates/sim/tests/large_replies.rs` reads twelve replies of 1 MiB. Without the fix, a request is refused.
