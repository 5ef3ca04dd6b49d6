# A second hand-over refuses a few of node-redis's calls (open)

**Found by** a model's independent test of client libraries.

**How it shows.** A busy node-redis shares its address with an ioredis. Their gateway's host enters maintenance, and the next one's 2.3 s later. In each round, one to five calls get `UNCERTAIN not run`. No answer is wrong.

**Cause.** Not traced. The error is that of a connection that is still in use at a seal's cut-off. [Ending a stream's first redirects](withheld-redirects-reorder-ioredis.md) didn't change it.

**Test.** `second_hand_over_refuses_node_redis`, which is expected to fail.
