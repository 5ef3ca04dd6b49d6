# One stopped client took all the room for replies

**Found by** an independent test of the known bugs, by a model.

**How it showed.** With the gateway's disk full, another client's `GET` of 100 KB failed 20 times of 20.

**Cause.** A reply that has begun can go only to a file, and such replies could take the whole budget.

**Fix.** [Reserving room for replies](../gateway-memory.md) had already made the script pass, but only because its replies happened to leave 30 MB over. Replies of over 1 MiB now always leave a tenth of the room. Closing such a reader was rejected, as that [can double a write](dismissed-reader-doubles-a-pipeline.md).

**Test.** `stopped_client_fills_a_gateway_with_a_full_disk`, and `bulky_replies_leave_room_for_others`.

**Cost.** Such replies get 415 MiB in all, and not 461. While the client is stopped and the disk full, others of over 1 MiB can still be refused.
