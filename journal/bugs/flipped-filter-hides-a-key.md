# A bit that flipped in a cached Bloom filter hid a key

**Found by** reasoning, when [rows got hashes](../rows-in-memory.md). Filters were left out then, for a cost that nobody had measured.

**How it showed.** In a unit test, a filter with one cleared bit denied a key that it had. A lookup would then give an older value, or none. It hasn't been shown on real processes.

**Fix.** A filter gets a sum for each 128 bytes as it enters the cache. A no rests on the header and on one clear bit, so those two pieces are checked, and the index that chose the filter. A mismatch ends the process, as for a row.
`lsm-tree` still gives the answer. Ebb repeats its probes only to find that bit, so a mistake there could hide no key.

All four options were built. These are nanoseconds of processor time to look up a missing key among 50,000, from `storage_bench rows` on a folder in memory. Each is the median of seven runs, with the range, and the four took turns.
The build was of the dev profile, and the machine had 32 cores and a load of about 300.

| Check at each no | Time |
|---|---|
| None | 1,675 (1,413–1,773) |
| The whole filter and its index | 2,422 (2,164–2,585) |
| Two pieces, which misses a flip in the index | 1,618 (1,504–2,229) |
| **Two pieces and the index** | 1,790 (1,620–1,917) |

**Cost.** About 0.1 µs for each run that lacks the key, and 3% more cache for filters. Reads of keys that the only run has didn't change beyond the noise. The index is hashed whole, so a larger table or long keys cost more, which wasn't timed.

**Tests.** `no_flipped_bit_hides_a_key` flips every bit of a cached filter in turn, and fails without the check. No test flips the index.
