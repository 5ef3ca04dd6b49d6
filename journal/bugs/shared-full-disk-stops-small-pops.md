# A shared full disk stops small pops

Found by a model's independent test of [the turns that members take on a shared disk](members-that-share-a-disk-fill-it.md). With two members on a disk that had 42 MiB free, a lone `LPOP` of a list of 6 KB waited 30 s, and got `UNCERTAIN`. `DEL` and `GET` worked, and 0.6.0 passes.

**The cause.** Members couldn't see what the others owed. To make up for that, any write of over 4 KiB on a shared disk needed 48 MiB beside it, however small and alone it was.

**The fix.** [Claims](members-that-share-a-disk-fill-it.md) replaced the turns and that margin. A write needs the 32 MiB of a lone disk, what the others have claimed, and a margin in proportion to its own size.

**The tests.** `a_short_rewrite_passes_the_floor_of_a_shared_disk_as_it_does_on_a_lone_one`, and `regressions/outage/shared_full_disk_stops_small_pops.py`.
