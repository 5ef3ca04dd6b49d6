# A redirected `WATCH` aborts a later transaction

Found by an independent test of the gateway, by a model.

- **How it showed.** ioredis followed the redirect of a `WATCH`. When it was later moved back, transactions with no watch aborted, or got `CROSSSLOT`.
- **Cause.** The `WATCH` stayed on the first connection as one that had failed.
- **Fix.** A redirect takes it back. If the next transaction there would be redirected too, it gets `UNCERTAIN not run`, since it could follow on another connection than its `WATCH`.
- **Later.** That [let an `EXEC` run unwatched](redirected-watch-lets-exec-run.md), so the next transaction on its slot now always gets the error.
- **Test.** The script.
- **Cost.** That transaction used to abort, and now gets an error.
