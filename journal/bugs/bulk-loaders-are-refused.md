# Many large redis-py pipelines at one gateway are refused

**Found by** an independent test of the fixes to clients, by a model. **It is open.**

**How it shows.** With no fault, 12 processes that each send pipelines of 40 MB to one node get `UNCERTAIN not run` for over half of their commands. 02cd9fd ran them all.

**Cause.** A gateway reads ahead for redis-py, and refuses what it still has no room for after about 2 s, since the client would otherwise time out and send everything
again. These loaders fill its 256 MiB. The blocking client times each chunk and was in no danger, but it gives the same name as the asyncio one, which times a whole send.

**Why it stands.** The bug that the refusal replaced applied writes twice and reported success. Keeping the backlog on disk would serve both, and has not been tried.

**Test.** The script of this name, which is expected to fail.
