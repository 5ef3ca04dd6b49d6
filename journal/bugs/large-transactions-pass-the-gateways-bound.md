# Large transactions took a gateway to 1.5 GiB

**Found by** a model's independent test of the limits.

**How it showed.** 128 clients each sent a transaction of 30 MB. The gateway grew by 750 to 1,550 MiB, where the manual says 512. With 32 clients that asked for an `MGET` of 56 MB across slots, it grew by 569.

**Cause.** Each request was copied whole onto its link, and once more for its digest. Each of eight event loops could finish a request past the budget. The allocator kept each loop's freed values for that loop alone. And nothing counted the copy that joins an `MGET`.

**Fix and cost.** [The entry on memory](../gateway-memory.md#large-requests) has both.

**Tests.** `large_transactions_pass_the_gateways_bound`, `joined_replies_pass_the_gateways_bound`, `the_largest_requests_of_all_loops_stay_within_the_bound_and_all_end` and
`frames_leave_whole_and_in_order_and_no_large_request_is_copied_whole`.
