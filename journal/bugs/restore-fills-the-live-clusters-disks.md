# Restore fills the live clusters disks

Found by an independent test of other systems' bug reports, by a model.

- **How it showed.** A restore that couldn't fit was accepted, and the live cluster beside it refused every write.
- **Cause.** It was admitted as an empty cluster, and loaded until writes were refused.
- **Fix.** Each step records the data's size, and the restore is judged and claims room by that. One that runs short all the same waits at 85% of a disk, or 90% of a volume.
- **Test.** The script.
- **Cost.** A restore needs the 20% of free room that any request does. Where the old volumes were over two thirds full, it doubles their size.
- **A first attempt** still admitted it, since a request passes if it lacks less room than the present layout, and a new cluster has none. It also took the data for one shard.
