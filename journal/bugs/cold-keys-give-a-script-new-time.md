# Each cold key gave a script new time

**Found by** a review of the code, and then shown by a model on real processes.

**How it showed.** One `EVAL_RO` worked for 40 to 80 ms, and then read 1,000 keys from the disk that `KEYS` didn't name. The
members used 30.8 s of processor time, and the client was told that the primary can't be reached.

**Cause.** Each cold key ended the run, and each run and each resend began with a new budget.

**Fix.** [All runs at a member share a second](../request-budget.md), and one run finds many cold keys.

**Cost.** A script whose cold keys each follow from the last one's value may get an error where it used to take seconds.

**Test.** `cold_keys_give_a_script_no_new_time`, `a_script_that_runs_again_for_each_cold_key_gets_no_new_time` and
`a_script_finds_a_thousand_cold_keys_in_a_few_runs_and_only_its_last_has_an_effect`.
