# A shard that was recovered empty in two zones never took writes

**Found by** the simulator, at ee7cc04: seed 72009623, and by its last status 72011136 too. **It is open**, and has not been shown on real processes.

**How it shows.** In three zones, `ebb recover` starts the shards empty while one member is down. It returns with its old files, and copies to it arrive for ever
without making it a replica.

**Cause**, not confirmed. An epoch of two replicas commits nothing, so the copy stands at entry 0, and may not pass for later than the member's own log.

Six more of about 16,000 fresh seeds at that commit ended with every copy of one shard damaged. They were not traced. None of the seeds broke a promise of safety.

**Test.** None yet, since a seed means another run after any change to the simulator.
