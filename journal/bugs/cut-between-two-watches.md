# A cut between two `WATCH` commands lost the first

**Found by** reading the code, by a model, which then showed it on real processes.

**How it showed.** A client watched one key, was reset, and watched another on its next connection. Its transaction ran, though the first key had changed.

**Cause.** From 5 s after a lost watch's first refusal, [every watched transaction was spared](reset-after-exec-aborts-every-later-one.md).

**Fix.** One is spared only if a transaction that watched the same keys has been refused already.

**Later.** One refusal spared every other client that had lost the first of the same two watches. Such transactions now need a refusal for each lost watch, as unwatched ones do.

**Left.** A neighbour may have watched just the later keys, and been refused that often. The client then sends the very bytes of that neighbour's retry.

**Cost.** For a day, each new set of watched keys in the slot aborts once on a new connection.

**Test.** The script of this name, and `a_neighbours_retry_lets_no_transaction_through_that_has_only_some_of_its_watches`.
