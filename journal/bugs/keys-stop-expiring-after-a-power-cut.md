# Keys stop expiring after a power cut

Found by an independent test of commands, by a model.

- **How it showed.** Two zones of three came back, and served keys of 10 s for 80 s, with `TTL` still 10.
- **Cause.** Only a new record started the count again, and an epoch of two replicas logs none.
- **Fix.** The primary pairs the time with its replicas' uptimes in memory, at its first heartbeat. That fixes no offset, so a third clock still has its say.
- **Test.** The script, which now forgets the dead zone first, and `time_runs_on_though_no_record_can_be_logged`.
- **Cost.** If the primary's term ends before it can log, the next starts from the record again, so keys live longer. None had been reported gone.
