# Unread replies took a gateway to twice its bound

**Found by** an independent test of the known bugs, by a model.

**How it showed.** 150 connections of redis-py each asked for seven values of 8 MB, and read nothing. The gateway grew by 961 and 855 MiB, where the manual says 512.

**Cause.** Each event loop took all the remaining room for its own, and a reply was counted only once it was in memory.

**Fix.** A long reply's bytes are reserved from one counter for all loops, as soon as its frame says how long it is. [The design](../gateway-memory.md) has the options.

**Cost.** A read whose reply finds no room gets `UNCERTAIN`.

**Tests.** The scripts `unread_replies_pass_the_gateways_bound` and `unread_replies_pass_the_memory_bound`.
