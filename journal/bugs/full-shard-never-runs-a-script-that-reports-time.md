# A full shard never ran a script that reports the time

**Found by** a model's independent test of commands, and another of the limits.

**How it showed.** On a full shard, a script that returned `PTTL` and `GETDEL` was resent for 29 s. Its client was then told
that the primary can't be reached.

**Cause.** A full shard ran a request only if its reply equalled its preview. An earlier fix marked `PTTL`'s reply so that it
compared by the deadline, but a script gets a plain number, and may do anything with it.

**Fix.** A run that has read the clock is compared by its footprint: all that it read, and all that it wrote. The mark is
gone. If the writes show the time too, no two runs match. After four previews the reply is then stored, if it has at most
4 KiB, and otherwise the request gets `OOM`. The digest's two low bits carry the count, so no message changes.
[A later fix](full-shard-refuses-contended-pops-that-read-the-clock.md) changed which mismatches count.

Comparing every request by its footprint was rejected. A deletion of one field of a busy hash has a steady reply and a
changing footprint. Refusing every request after a few mismatches was rejected too: 32 clients that pop one list all preview
the same element, and pops must work on a full shard.

**Cost.** A full shard hashes the values of each write. The client gets the time of the preview, a round trip before its
request took effect. A preview from 0.6.0 of such a request doesn't match at 0.6.1, which costs one more round trip.

**Test.** `full_shard_never_runs_a_script_that_reports_time`, and two tests in `crates/member/src/core/forwarded.rs`.
