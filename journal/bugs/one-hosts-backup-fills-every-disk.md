# One hosts backup fills every disk

Found by an independent test of other systems' bug reports, by a model.

- **How it showed.** One host couldn't write to the store, and every disk filled with logs.
- **Cause.** Any shard's progress counted for all of a member's logs. No follower was asked in place of a primary that failed.
- **Fix.** Logs are kept only [in spare room](failed-store-gets-writes-refused.md).
- **Test.** The script.
