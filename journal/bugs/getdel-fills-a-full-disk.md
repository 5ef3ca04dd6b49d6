# `GETDEL` filled a full cluster's disks to the last byte

Found by an independent test of clients and gateways, by a model.

**How it showed.** A client emptied a full cluster with `GETDEL`. After a third of the values no disk had a free byte, and the cluster stayed down.

**Cause.** The reply was stored as the receipt, so each value was written again, and deletions aren't checked for room.

**Fix.** On a full shard a request with a reply of over 64 bytes takes two steps. The first only sends the gateway the reply. The second takes effect
if the reply is still the same, and stores its digest. So it still runs once and gets its reply through any crash. Holding such requests back until there
is room would have outlasted clients' patience, and storing no reply would have lost a value in a crash. A reply of over 9 MiB is tried this way on any shard.

**Cost.** Such a request takes two round trips and reads its values twice, and those on one slot run one at a time. A receipt has a new kind.

**Tests.** `a_full_shard_stores_no_value_again_and_deletes_only_the_one_that_the_gateway_holds` in the member, the simulator's fault `NoRoom`, and
`regressions/outage/getdel_fills_a_full_disk.py`.
