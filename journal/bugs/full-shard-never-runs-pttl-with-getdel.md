# A full shard never ran `PTTL` with `GETDEL`

**Found by** an independent test of commands, by a model.

**How it showed.** Such a transaction failed after 29 s.

**Cause.** A full shard runs a request only if its reply equals its preview, and `PTTL` changes each millisecond.

**Fix.** The digest now covers the key's deadline in place of the time left. A changed deadline still causes a new preview.
[Scripts later needed a wider rule](full-shard-never-runs-a-script-that-reports-time.md), which replaced this one.

**Test.** `full_shard_never_runs_pttl_with_getdel`.

**Cost.** The client gets the time left at the preview, which is one round trip before the deletion.
