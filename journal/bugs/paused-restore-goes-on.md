# A paused restore goes on

Open. **Found by** an independent test of backups, by a model.

`ebb pause` neither held a restore nor warned.

**Test.** The script `paused_restore_goes_on`, which is expected to fail.
