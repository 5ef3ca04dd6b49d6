# A lost watch stopped a program that reconnects, for a day

**Found by** reading the code, by a model, which then showed it on real processes. Notes of watches had widened it from cuts to deaths and pools.

**How it showed.** After a neighbour's watch was cut, a program that connects for each try had every transaction on that slot refused.

**Cause.** Each new connection looked like that of the client that lost the watch.

**Fix.** [A retry is known by its commands](../notes-of-watches.md#retries). They pass once they have been refused as often as there may be lost watches, on a connection that is 5 s newer than the first refusal.

**Cost.** A watcher's transaction passes too, if a neighbour that never watches has been refused the very same commands. A program that never tries again, and never repeats its commands, is still refused.

**Test.** The script of this name, and `a_program_that_connects_for_each_try_gets_through_once_every_watcher_could_have_been_refused`.
