# A cut behind EXEC drops its watch

Open. **Found by** an independent test of clients, by a model.

redis-rs lost its connection while `EXEC` waited, and the live gateway ran the resend unwatched.

**Test.** The script `cut_behind_exec_drops_its_watch`, which is expected to fail.
