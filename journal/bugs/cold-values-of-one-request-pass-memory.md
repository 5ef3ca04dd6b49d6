# One request's cold values took a member to 500 MiB

**Found by** a model's independent test of [a request's budget](../request-budget.md).

**How it showed.** A transaction named 100 values of 7 MB that were in tables. It got its error, but only after its member had passed 495 MiB.

**Cause.** A request was held to 80 MiB only when it came back from its gateway, by which time the store's threads had read all that it named. They
only rested between reads. Sixteen of them could also each hold a large block twice, packed and unpacked.

**Fix.** A request's reads share a *quota* of 80 MiB. The thread that passes it drops its result, and the others skip that request's reads. The
request then loses all its reads and begins again once, since a flush may have made it read its values twice. After that it gets the error.
Threads also take turns at large blocks, with about 12 MiB under way. The member now peaks at 202 MiB.

Stopping all threads at one limit for the whole member was rejected by reasoning: two requests that each hold half of it would wait for each other.

**Cost.** A request for more than 80 MiB used to pass if the disk gave it all within a second. Few could use that much, since a reply may have 64 MiB,
and rewrites 32.

**Tests.** `reads_keep_no_more_than_their_quota_and_the_rest_can_be_made_again`, and the script `cold_values_of_one_request_pass_memory`.
