# Three messages changed with no new format

**Found by** an independent test of upgrades, by a model.

**How it showed.** In an upgrade from 0.4.0, `DBSIZE` failed in clusters that awaited their turn. A hand-over between the releases reordered writes, and ran `EXEC` unwatched.

**Cause.** Key counts, the answer to a check-in, and gateways' letters had new bytes. `formats/` pinned none of them.

**Fix.** They have their old bytes again, and are pinned. Counts by shard are a new question from format 2. A letter's new fields follow it in a frame that 0.4.0 ignores.

**Test.** `dbsize_fails_in_an_upgrade`, `exec_runs_unwatched_between_releases` and `hand_over_between_releases`, with `EBB_PREVIOUS`.

**Cost.** Until the upgrade is finalized, ioredis makes no stopover, so a hand-over refuses the calls behind its redirected one.
