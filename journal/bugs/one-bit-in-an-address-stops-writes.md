# A flipped bit in an address stops writes until the orchestrator is back

**Found by** an independent test of the latest fixes, by a model.

**How it shows.** A bit flips in one peer's address in a host's directory, and that host reboots while the orchestrator is down. Its member doesn't rejoin, so a cluster in three zones takes no writes.

**Cause.** Directories now have a checksum, and a damaged one is dropped whole.

**Open.** No fix was tried, for lack of time. Its addresses could still be dialled. We kept the checksum, since without it a flip could make every coordinator give up its log.

**Test.** The script `one_bit_in_an_address_stops_writes`, which is expected to fail.
