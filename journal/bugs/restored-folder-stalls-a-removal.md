# A folder that was restored in mid-removal stalled the shrink for good

**Found by** `random_faults_during_changes_of_size`, once in 4 runs on a crowded machine.

**How it showed.** A shrink waited for "the folders of db-9 to be removed" until the test gave up. Once a second, the host logged "cannot move db-9.….aside: Directory not empty".

**Cause.** An agent moves a destroyed volume's folder aside, asks once more whether it may go, and moves it back on a no. The test restored its zone's snapshots 0.6 s after the proof.
That stopped a replica, so the answer was no, and it made a new folder under the old name. The move back could then never succeed, and the agent tried nothing else.
A restart wouldn't have helped, since the next move aside would have failed in the same way. A person who restores a host's backup can do the same. 0.6.0 has this bug too.

**Fix.** Either move first puts a folder that is in its way into `volumes/set-aside`. No proof has covered that folder, so only a person deletes it.

**Not chosen.** Doing the same as an agent starts. A member may be running in the folder that it finds then, so the next deletion sees to it.

**Cost.** None.

**Tests.** `regressions/operator/restored_folder_stalls_a_removal.py` for the move aside, and `a_folder_that_turns_up_while_the_volume_is_aside_is_kept_and_stops_no_move` for the move back.
