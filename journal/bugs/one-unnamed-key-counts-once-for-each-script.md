# One unnamed key counted anew for each script

**Found by** a model's independent test of commands.

**How it showed.** A transaction called one script 1,001 times, always with the same key that `KEYS` didn't name, and was
refused for using too many.

**Cause.** The count was the request's, and the set of keys that had been counted was each script's.

**Fix.** The set is the request's.

**Cost.** None.

**Test.** `one_unnamed_key_counts_once_for_each_script`, and `an_unnamed_key_counts_once_for_a_request`.
