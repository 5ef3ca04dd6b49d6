# redis-rb's replica reads are refused

**Found by** an independent test of clients, by a model. **It is open.**

**How it shows.** With `replica: true`, 100 of 100 reads of a key that had just been written got `UNCERTAIN not run`.

**Cause.** It loads its map before it says `READONLY`, so it reads at the standby, which gets no ticket for such a key.

**Attempts that failed.** With no standby, it found no other gateway after a death in `every_library`. [A standby for one slot](glide-reads-leave-their-pipeline.md) doesn't suit it either.
Serving the reads would split the pipelines of other nameless libraries.

**Test.** The script of this name, which is expected to fail.
