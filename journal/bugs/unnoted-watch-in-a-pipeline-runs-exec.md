# A pipeline's watch that has no note lets `EXEC` run unwatched (open)

**Found by** a model's test of a case that [the notes of watches](../notes-of-watches.md#what-is-left) had by reasoning.

**How it shows.** Two of three gateways are frozen. A client sends `WATCH` and its transaction in one pipeline to the third, and reads only the `OK` of `WATCH` before that one stops. The frozen two restart, another client writes the key, and the first resends its transaction.
It runs, and overwrites that write. That happened in three runs of three, with a client on raw sockets. If the two weren't frozen, the resend gets `UNCERTAIN`. So it takes faults at three gateways within seconds.

**Cause.** A `WATCH` whose note too few gateways have saved gets an error, unless its transaction has already been sent. Then `review_unspread` lets its `OK` go, since an error would be untrue of a transaction that ran.

**The fix to try.** Hold a transaction until the notes of its watches are spread. If they aren't, fail the `WATCH` and abort the transaction. That needs no new letter. Such a pipeline would wait for the note and the write in turn, where they now overlap. It wasn't built.

**Test.** `unnoted_watch_in_a_pipeline_runs_exec`, which is expected to fail.
