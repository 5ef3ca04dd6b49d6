# A `DEL` of 143 MiB never ran

**Found by** an independent test of commands, by a model.

**How it showed.** It failed after 29 s, and another client's reads waited up to 20 s.

**Cause.** With 32 MiB of results unused, each reader rested 200 ms between reads, though those results only waited for the same request. After 500 ms the request was given back, and all that it had read was dropped.

**Fix.** There are two parts. `DEL`, `EXISTS`, `STRLEN`, `TYPE`, `TTL` and `WATCH` keep only the header and size of what they read. And a request that is given back partway through over 16 reads finds them again when its next copy comes. Its other reads go on meanwhile, without rests up to 104 MiB, which holds the largest reply. A longer wait at the member would not do, as a copy of a write lives only 3.5 s.

**Test.** `delete_of_large_values_never_runs`, and `limits_are_met_from_disk`, where each limit at its edge took under 1.5 s from the page cache, and once 9 s on an overloaded machine.

**Cost.** Unused results may take 72 MiB more.

**Later.** [Ranges and conditions](transaction-of-many-ranges-never-runs.md) keep only the bytes that they need.
