# The test of `INFO keyspace` failed now and then

**Found by** repeated runs of the tests on a crowded machine, by a model.

**How it showed.** In `redis_cli_finds_the_biggest_key_and_every_figure_that_it_shows`, `DBSIZE` had left an expired key out, but `INFO` didn't yet say `keys=2,expires=1`.

**Cause**, going by the code. `DBSIZE` recounts a small shard's rows, while `expires` counts deadlines by whole seconds, and so follows about a second later. The test took the first for a sign that the second had settled. The manual gives both as estimates.

**Fix.** The test waits for both figures, within the same limit. `INFO`'s keys must still agree with `DBSIZE` at once.

**Cost.** None to the product.
