# A flipped bit in an address stops writes until the orchestrator is back

**Found by** an independent test of the latest fixes, by a model.

**How it shows.** A bit flips in one peer's address in a host's directory, and that host reboots while the orchestrator is down. Its member doesn't rejoin, so a cluster in three zones takes no writes.

**Cause.** Directories now have a checksum, and a damaged one is dropped whole.

**Fix.** The agent keeps a second copy beside the file, writes that first, and restores the file from it as it starts.

**Rejected.** Dialling the addresses in the damaged file. That covers a flip in an address, but not one in a brace, a bad sector or the users. The checksum stays, since without it a flip could make every coordinator give up its log.

**Cost.** One more small synced write for each change of a directory, off any request's path.

**Tests.** `a_damaged_directory_is_replaced_by_its_spare_and_never_believed`, and the script `one_bit_in_an_address_stops_writes`.
