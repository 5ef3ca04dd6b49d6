# A pipeline's watch that has no note lets `EXEC` run unwatched

**Found by** a model's test of a case that [the notes of watches](../notes-of-watches.md#what-is-left) had by reasoning.

**How it showed.** Two of three gateways are frozen. A client sends `WATCH` and its transaction in one pipeline to the third, and reads only the `OK` of `WATCH` before that one stops. The frozen two restart, another client writes the key, and the first resends its transaction.
It runs, and overwrites that write. That happened in three runs of three, with a client on raw sockets. If the two weren't frozen, the resend gets `UNCERTAIN`. So it takes faults at three gateways within seconds.

**Cause.** A `WATCH` whose note too few gateways had saved got an error only if its transaction hadn't come yet. Otherwise `review_unspread` let its `OK` go, since an error would be untrue of a transaction that ran.

**Fix.** Such a `WATCH` always fails. A watched transaction waits until the notes of its connection's watches are spread, and aborts if one fails. Its inquiry runs meanwhile, so the two waits don't add up.

**Cost.** A transaction that is sent ahead of its `WATCH`'s reply waits for the note and the write in turn, which wasn't timed. A client that awaits that reply waits no longer than before.

**Test.** `unnoted_watch_in_a_pipeline_runs_exec`.
