# Warming a copy

## The problem

A copy from another machine is written past the kernel's cache. So once it became the primary, each hot key cost a read of the device (`shrink_leaves_hot_keys_cold`).

| Option | Verdict |
|---|---|
| Write copies through the cache while memory is free | New pages cost more processor time than the copy, and a real member's data is many times its memory |
| Cache the pages that the source has cached | Two sources in three are followers, whose caches know nothing of reads. On small clusters it is the first option again |
| The old primary sends its keys at the hand-over | The clients' own reads come just as soon. And a leaver hands its shards over long before their copies arrive |
| **A receiver asks every replica for the keys that it has lately served, and reads them** | Chosen |

Only the last was built. A replica keeps two generations of the keys that were read from it, and a member's replicas share room for 65,536. A receiver keeps the keys that it was told, since the first primary may have
gone when the shard's next copy arrives. A copy within one machine is cached anyway, and asks nobody. The question is new in format 3.

After a shrink from ten machines to five, a pass over 10,000 hot keys took 18 reads of the device. On a starved machine it took 552, when a copy waited only 250 ms for the answers. It now waits up to a second.

## What it doesn't do

- A follower that takes over is as cold as before, unless it came as a copy.
- A member of real size remembers 300 to 600 keys for each shard. A larger hot set fills on demand.
- Only reads of whole values are noted. The cost of that wasn't measured.
