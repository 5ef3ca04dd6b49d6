# A stand-in's log blocked the repair that would free it

**Found by** a model's independent test of full disks. 0.6.0 has it too.

**How it showed.** One of four machines died under 30 MiB/s of overwrites. Its stand-in had a disk of 320 MiB, and the cluster held 30 MB. The stand-in's log took that disk to the reserve.
Every shard then answered `OOM`, and 23 of 32 stayed at two full replicas, for all 120 s that we watched after the load.

**Cause.** A disk's capacity is its data and its free space. A stand-in's log is neither, so it made the disk smaller, like another program's file. Only a copy frees that log, and the planner, the queue and the receiver all refused the copy.

**Fix.** A repair is judged by the disk as it will be once the copy has replaced the receiver's log and old files. It begins if it then fits, or takes no more than it frees.

| Option | Verdict |
|---|---|
| Count all stand-ins' logs as capacity | By reasoning: a copy frees only its own shard's log, and writes would have gone on into room that isn't there |
| Drop the log, and copy afresh | That log is the third copy of acknowledged writes |
| Give the credit in the planner too | It isn't needed, and would come only after the dead member's grace. The queue already fills stand-ins that no plan names |
| The credit alone | By reasoning: it helps only shards that fit in the 128 MiB that writes leave free |
| **The credit, a copy that begins as soon as no plan would find room for it, and writes that leave it its reservation** | Chosen |

Until it is in, such a copy borrows the room that is kept for a compaction. So it leaves 32 MiB free as a compaction does, and begins only while other copies have reserved at most 64 MiB.

**Wrong guess.** We thought that an early copy would be enough. With two shards of 90 MB and copies capped at 8 MiB/s, the receiver still refused it in every run, since the source's files were mostly garbage.
In one of them the log then took the room for the copy, and `OOM` lasted. So holders now give back a shard's garbage while its only possible stand-in is short of room.
Once that log is half as large as the shard, writes that add data also leave 128 MiB and the shard's size free.

That run still stayed at two full replicas, until [refused files could be compacted](refused-copy-keeps-its-sources-garbage.md).

**What is left.** Writes that add nothing aren't refused, so they can still outrun a slow copy and take its room. Nor can a disk that 0.6.0 has left with less than the shard and 32 MiB free take the copy. Both end with more disk, another member, or the absent one's return.

**Cost.** A stand-in that is short of room is filled at once, even for a member that is only restarting, and `OOM` may come sooner by one shard's size. A receiver of 0.6.0 still refuses such a copy.

**Tests.** `outage/stand_ins_log_blocks_its_own_repair`, `outage/stand_ins_log_leaves_no_room_for_a_large_shard`, `a_stand_ins_long_log_leaves_room_for_the_copy_of_a_large_shard`,
`a_stand_in_whose_log_has_filled_its_disk_is_given_the_copy_that_frees_it` and `a_repair_may_borrow_room_if_what_it_replaces_pays_that_back`.
The first script also passed with `SET ... XX`, which a full shard doesn't refuse.

**That cost, measured.** A model's independent test got 124 `OOM`s in an absence of 40 s that the build before rode out. So the copy now [waits for a long log](early-repair-fills-a-stand-in.md).
