# A recovery forgets the tokens of writes that it keeps

Open. **Found by** an independent test of the core and storage, by a model.

Repeats took a balance from 1,000 to 1,400. Salvage drops damaged tokens and keeps their writes.

**Test.** The script `recover_forgets_tokens_of_kept_writes`, which is expected to fail.
