# A shared full disk stops small pops

Found by a model's independent test of [the turns that members take on a shared disk](members-that-share-a-disk-fill-it.md). With two members on a disk that had 42 MiB free, a lone `LPOP` of a list of 6 KB waited 30 s, and got `UNCERTAIN`. `DEL` and `GET` worked, and 0.6.0 passes.

On a shared disk, any write of over 4 KiB now needs 48 MiB beside it, however small and alone it is.

It is open, and no fix has been tried. The turns stay, since without them reads and deletions stopped too. Test: `shared_full_disk_stops_small_pops`, which is expected to fail.
