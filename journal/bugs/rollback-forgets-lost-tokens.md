# A rollback ran the tokens that a recovery had given up a second time

**Found by** an independent test of recovery and upgrades, by a model.

**How it showed.** In an unfinalized upgrade, `ebb recover` gave up a block of tokens, and said that unknown ones would be refused. After a rollback, repeats of `ONCE` took a sum from 501 to 595.

**Cause.** Release 0.4.0 never looks for [the marks](recover-forgets-tokens-of-kept-writes.md).

**Fix.** The upgrade's record notes when each cluster lost tokens. For one `onceWindow`, `ebb upgrade --rollback` to 0.4.0 is refused, and says until when. An automatic rollback moves the other clusters back, and waits at this one.

We didn't refuse the recovery instead. A person would then roll back and recover with 0.4.0, which runs the repeats.

**Cost.** A cluster may stay on a bad release for up to that window, unless a person shortens it.

**What is left.** These are reasoned. A cluster that still runs 0.4.0 as it is recovered gets no marks. A machine whose agent falls back by itself isn't held.

**Tests.** `no_cluster_goes_back_to_a_release_that_would_run_its_lost_tokens_again`, and the script of this name. The automatic rollback's wait has none.

**Since 0.6.0** this can't arise, and the rules for it are gone. That release never writes format 1 or runs beside 0.4.0, whose homes take a [conversion](../converting-old-homes.md).
