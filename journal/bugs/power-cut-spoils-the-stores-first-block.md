# A power cut spoilt the store's first block

Found by a model's independent test of the core, on disks whose write cache it could cut. With one controller, a cut during any commit could leave the store's first block scrambled. `ebb up` then started nothing until a person moved the store aside, and the ledger's history and the audit went with it. It also came up 11 times in about 500 random cuts.

redb keeps its name and both commit slots in that block, and writes it in place. That is safe if a sector is always old or new, and the fault model doesn't assume so.

| Option | Verdict |
|---|---|
| Move an unopenable store aside unaided | The ledger would still be lost |
| Use the controllers' log for a lone controller too | A conversion, which 0.6.0 couldn't take back |
| Sync a spare copy before each commit | Two syncs in a row |
| **Two spare blocks in a file beside the store, written in turn, beside the commit's own sync** | Kept |

A start puts the newer sound spare in place only if the store's own header lacks its name. Either spare is right, since the commit that was cut was never acknowledged, and redb checks the pages that a header names.
The cost is one more block and one more sync for each commit, which run beside the first. It wasn't timed. 0.6.0 ignores the file, and the next start of this release writes it afresh.

The first version took the name from the spare, and saved any header that it found. A test of the fix had it save a spoilt one, and write that over a sound store that was put back (`spoilt_spare_header_ruins_a_sound_store`). It now knows redb's name.

Tests: `power_cut_spoils_the_stores_first_block`, and `a_power_cut_that_spoils_the_blocks_being_written_costs_at_most_that_commit`.
