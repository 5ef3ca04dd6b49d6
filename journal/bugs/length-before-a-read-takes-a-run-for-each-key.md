# A length before a read took a run for each cold key

**Found by** a model's independent test of [a request's budget](../request-budget.md).

**How it showed.** A transaction asked 220 cold hashes of 280 KB for `HLEN` and then `HGET`. It "ran too long" at every try.
0.6.0 answered in a second.

**Cause.** A length now reads only a value's start. A rehearsal finds every key absent, and remembered that as the whole value,
so its `HGET` asked the disk for nothing. Each hash then cost a run, and all runs share one second.

**Fix.** A rehearsal no longer remembers the start of a value as the whole. But it can't know that a hash's fields have
deadlines, or that `EXPIRE` will find its key. So from its second run a plain request goes on past a cold key, as a script does.

A wait for room on the disk was checked too. It resets the request's spending, so a paced write keeps its second.

**Cost.** A rehearsal may read a short, cold value twice. The transaction above takes 0.8 s in a debug build.

**Test.** `length_before_a_read_takes_a_run_for_each_key`, `a_rehearsal_asks_for_a_whole_value_after_its_start` and
`a_transaction_finds_a_thousand_cold_keys_in_a_few_runs_and_only_its_last_has_an_effect`.
