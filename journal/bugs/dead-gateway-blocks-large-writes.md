# A dead gateway blocked large writes through all the others

**Found by** an independent test of stress and grey failures, by a model.

**How it showed.** After a machine died amid large reads and writes, every `SET` of 300 kB at one member failed, for ten minutes.

**Cause.** The member sent to the dead gateway with no timeout. That link's waiting requests never started or expired, and filled the room that all links share.

**Fix.** A request that has waited 4 s for anything is given back, and a link that takes no byte for 6 s is closed.

**Test.** `dead_gateway_blocks_large_writes`.

**Cost.** None known. Large writes can still wait up to 4 s after such a death.
