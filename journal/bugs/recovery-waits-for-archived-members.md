# After a large shrink, `ebb recover` asked for members that had been destroyed

**Found by** an independent test of the fixes to recovery, by a model. 02cd9fd has it too.

**How it showed.** A cluster shrank from 60 members to 6, and its quorum was restarted from a log older than that. The command wanted `--give-up` for 40 destroyed members, and the
operator then waited `replaceAfter` for them.

**Cause.** The [earlier fix](recovery-waits-for-destroyed-members.md) read only the records that hadn't been archived.

**Fix.** The list of archived leavers, which only adoption used, is now among the objects, so the plan and every watch have it. It costs a member's number in each new watch.

**Tests.** `members_whose_records_are_archived_still_count_as_destroyed` in the orchestrator's core tests, and the script of this name.
