# A transaction with too large a reply was applied in part

Found by an independent test of clients and gateways, by a model.

**How it showed.** `MULTI`, `GETDEL` of nine values of 8 MiB, `SET`, `EXEC` deleted eight values, gave an error for the ninth, and did the `SET`.
Under the same promise, an `MSET` of 300,000 short pairs, 10 MB in all, was refused as over 32 MiB.

**Cause.** The commands shared the reply's cap, but meeting it was one command's error. And each argument counted 64 bytes toward the 32 MiB.

**Fix.** A request writes to a draft, which reaches the shard only if the request ends within its limits. Otherwise the limit's error is the whole
reply. A request's bytes and its number of arguments have separate limits.

**Failed first.** With a million arguments allowed, the largest `MSET` kept its primary busy until it was replaced, and stalled others for 3.6 s.
The limit is 650,000. On an overloaded machine an `MSET` of 300,000 pairs still stalls its members for 1.5 s.

**Later.** `largest_mset_stalls_its_members` sends three of 324,000 pairs. In one run of a debug build, at a load of over 100 on 32 cores, another client waited up to 1.0 s, and no shard failed over.

**Cost.** Each write passes through one more small map. The largest request takes 72 MiB of a gateway's memory, where it took 32.

**Tests.** `a_transaction_that_meets_a_limit_changes_nothing` and `short_arguments_are_capped_by_their_number` in the `resp` crate, and
`regressions/wrong/transaction_with_a_large_reply.py`.
