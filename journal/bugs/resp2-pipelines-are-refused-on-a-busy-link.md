# Blocking redis-py in RESP2 has its pipelines refused on a busy link

**Found by** an independent test of the fixes to the gateway, by a model. **It is open in part**, and 02cd9fd didn't have it.

**How it shows.** Of 24 pipelines of 2 MB on a shared 50 Mbit/s link, over 20 get `UNCERTAIN not run`, some after their first commands ran. Nothing is doubled.

**Cause.** The blocking client is known only by a command that it doesn't send in RESP2, or in older versions. So its pipelines are gathered, and meet the limit of 3.5 s.

**Fix.** Versions before 8, in which RESP2 is the default, are no longer gathered. They have no default timeout, as the source of 5.2.1 and 7.4.1 shows.

**What is left.** Version 8 with `protocol=2`. Its two clients then send the same bytes in the same way, and running a slow pipeline would double the asyncio one's writes. See
[the designs that were dropped](slow-link-makes-redis-py-resend.md).

**Tests.** `a_version_with_no_timeout_...` in `crates/cli/tests/clients/redis_py.rs`. The script of this name holds with 5.2.1, and is expected to fail with 8.2.1.
