# A log left its reserve behind on a full disk, and reads stopped

**Found by** a run of every regression script, in which `kept_token_stops_an_agent_on_a_full_disk` failed.

**How it showed.** Three members restarted on disks with no byte free. Their shards opened epochs that served only reads, and no read was answered until space was freed.

**Cause.** A restarted member must log new epochs, and each segment has 256 KiB set aside for that. But a shard that is short of room has the log start two new segments at once,
so that the old ones can go. The new segment got no reserve, and every later frame waited behind its first. A low disk also shortens segments, which could end a resumed one in the same way.

**Fix.** A segment ends early only if the disk has 512 KiB free, or the log is damaged. Otherwise that waits for room.

**A wrong guess** was that the notes which such an epoch waits for couldn't be written. The member's log said that its writes waited, and its folder had a second segment of one block.

**Cost.** With under 512 KiB free, the two newest segments aren't given back early, and spare ones go only with the next write.

**What is left.** The reserve is finite. A segment that reaches its whole 8 MiB just then still ends, and the log waits for room.

**Tests.** That script, and `a_segment_ends_early_only_if_the_disk_has_room_for_the_next`.
