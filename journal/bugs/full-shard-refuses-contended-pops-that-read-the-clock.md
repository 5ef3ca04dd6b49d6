# A full shard refused contended pops that read the clock

**Found by** a model's independent test of [the fix for scripts that report the time](full-shard-never-runs-a-script-that-reports-time.md).

**How it showed.** Eight workers popped jobs of 5 KB on a full cluster, each beside a `TTL` or a `TIME`. About a quarter got
`OOM`. 0.6.0 refused none.

**Cause.** A run that had read the clock was refused at its fourth mismatch with a preview, even if other clients' pops had
caused them all. And it was compared only by its footprint, so a steady reply no longer matched if the writes showed the time.

**Fix.** Twelve bits of the digest stand for what the run has read. If they differ, the mismatch doesn't count toward a
refusal. The run is compared by its reply at first, as in 0.6.0, and then by its footprint and its reply in turn, changing at
each mismatch that counts. So a refusal needs both to differ twice while the reads look the same.

Giving the reply and the footprint half of the digest each was rejected, since a false match is a wrong answer.

**Cost.** Such a run is compared by 50 bits, down from 62. A reply that shows the time takes one more round trip. A request
with a long reply whose values never rest is previewed until its gateway gives up, whether or not it reads the clock.

**Test.** `full_cluster_refuses_contended_pops_beside_ttl` and
`a_pop_that_reads_the_clock_is_not_refused_however_many_others_come_first`.
