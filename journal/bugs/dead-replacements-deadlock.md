# Replacements of dead members waited for each other's room

**Found by** an independent test of the operator, by a model.

**How it showed.** A host with six members died. Three were replaced, and their replacements filled up. The other three were never marked, and 80 shards kept two copies.

**Cause.** At most three dead members were replaced at once, and each counted until all its shards were whole. But new members take any dead member's shards.

**Fix.** The limit doesn't apply while a copy waits for room.

**Cost.** A cluster that is short of room may start many new members at once. The copies are paced as before.

**Tests.** `more_than_three_dead_members_are_replaced_at_once_if_repairs_wait_for_room`, and the script of this name.
