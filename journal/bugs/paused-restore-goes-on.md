# Paused restore goes on

Found by an independent test of backups, by a model.

- **How it showed.** `ebb pause` neither held a restore nor warned.
- **Cause.** The restore's task didn't look at the pause.
- **Fix.** While the cluster is paused, the operator tells the members to stop loading, and doesn't open it.
- **Test.** The script.
