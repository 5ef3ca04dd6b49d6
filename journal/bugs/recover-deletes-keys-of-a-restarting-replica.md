# A recovery deletes keys of a restarting replica

Open. **Found by** an independent test of the core and storage, by a model.

A replica was down for 3 s just after `ebb recover`, and keys that it could read were deleted. Salvage takes its silence for having none.

**Test.** The script `recover_deletes_keys_of_a_restarting_replica`, which is expected to fail.
