# One hosts backup fills every disk

Found by an independent test of other systems' bug reports, by a model.

- **How it showed.** One host couldn't write to the store. The whole backup stopped, and every disk filled with logs.
- **Cause.** Any shard's progress counted for all of a member's logs. No follower was asked in place of a primary that failed.
- **Fix.** Logs are kept only [in spare room](failed-store-gets-writes-refused.md). Followers stand in for such a member until it passes a trial, and `status` names it.
- **Test.** `snapshots_and_tables_go_on_while_one_member_cannot_write_to_the_store`, and the script.
