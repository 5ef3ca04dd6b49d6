# Blocking redis-py in RESP2 has its pipelines refused on a busy link

**Found by** an independent test of the fixes to the gateway, by a model. **It is open**, and 02cd9fd didn't have it.

**How it shows.** Of 24 pipelines of 2 MB on a shared 50 Mbit/s link, over 20 get `UNCERTAIN not run`, some after their first commands ran. Nothing is doubled.

**Cause.** The blocking client is known only by a command that it doesn't send in RESP2, or in older versions. So its pipelines are gathered, and meet the limit of 3.5 s.

**Attempts that failed.** Versions before 8 have no default timeout, so for a while they weren't gathered. But a gateway can't see a timeout that the user sets. An independent test of that change, by a model,
ran writes up to 4 times with the asyncio client and `socket_timeout=5` on a slow link, and it was undone.

**Why it is open.** In RESP2 the two clients send the same bytes in the same way, and running a slow pipeline would double the asyncio one's writes. See
[the designs that were dropped](slow-link-makes-redis-py-resend.md).

**Tests.** The script of this name is expected to fail. `nothing_runs_of_an_unfinished_pipeline_of_an_old_version_...` in `crates/cli/tests/clients/redis_py.rs` and
`regressions/wrong/old_asyncio_with_a_timeout_runs_twice.py` guard against the failed attempt.
