# Asyncio redis-py with its name turned off ran a pipeline twice

Found by an independent test of stock clients, by a model.

**How it showed.** With `driver_info=None`, a pipeline whose send took over 5 s ran up to three times.

**Cause.** Only a client that named itself had its pipelines [gathered](asyncio-pipeline-runs-twice.md).

**Fix.** So does one with no name that awaits its login and then `CLIENT MAINT_NOTIFICATIONS`. node-redis sends those two together, and ioredis [logs in in lower case](unnamed-ioredis-proxy-is-refused.md). Both are left out, since their streams need never fall silent.

**What is left.** redis-py under a name of the user's own passes for an unknown library, which may be such a stream too. With `protocol=2` as well it [shows no sign at all](unnamed-redis-py-outwaits.md).
No server can tell that resend from a new write. `a_stalled_pipeline_that_is_sent_again_counts_once_with_tokens` shows that `ONCE` covers it.

**Cost.** The blocking client with that setting looks the same, so its pipelines are refused if they take over about 2.75 s to arrive.

**Tests.** `nothing_runs_of_an_unfinished_pipeline_...` in `crates/cli/tests/clients/redis_py.rs`, and the script of this name.
