# Old program starts a trial with backups

Found by an independent test of the operator's tools, by a model.

- **How it showed.** Before an upgrade was finalized, a copy that release 0.4.0's `ebb up --from-copy` started wrote to production's place.
- **Cause.** That program doesn't mark the copy, which then looks like a recovered original.
- **Fix.** Until the upgrade is finalized, no new lineage writes to a place without `--take-over`.
- **Test.** `a_place_changes_hands_or_begins_again_only_when_an_admin_says_so`, and the script.
- **Cost.** In that time, a backup waits for the same word after `ebb recover`.
