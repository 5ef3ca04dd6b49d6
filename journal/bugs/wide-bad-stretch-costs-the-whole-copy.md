# Seventeen bad blocks in a log cost the whole copy

**Found by** an independent test of disks and storage, by a model.

**How it showed.** The member never started, so `ebb recover` could only give it up.

**Cause.** More than 16 bad blocks were taken for an outage, however long they lasted.

**Fix.** Blocks are damaged if the same ones fail twice, 5 s apart, while a sound block reads before and after each. A mirror or manifest file that gives nothing is left out if
the device still answers.

**Cost.** A segment of which no block reads still keeps its member down, since nothing shows where the log ended.

**Test.** `any_number_of_blocks_that_stay_unreadable_beside_a_sound_one_count_as_damage`, and the script of this name.
