# Open: on ZFS a proof reads a cache

**Found by** a review of the journal, by a model.

**How it showed.** With zfs-fuse 0.7.0, a value went bad on the device under two of three replicas. The third was replaced and destroyed, and neither bad copy was noticed.
With `primarycache=metadata` both were found first. OpenZFS wasn't tried, since the kernel at hand lacks it.

**Cause.** ZFS keeps a cache of its own, below the kernel's.

**Attempts.** The failing run asks for `O_DIRECT` and drops the file's pages, which is all that a process can ask of one file, and neither reaches that cache. The other ways weren't built:

- Setting `primarycache`, or running `zpool scrub`, takes rights over the pool that a member doesn't have.
- Reading other data until the cache is flushed proves nothing, since ZFS keeps what is read often.
- Vouching for nothing on ZFS would stop every shrink and replacement there. To spare the datasets that are set up well, a member would have to run `zfs get`. That is the next thing to try.

**Test.** The script of this name, which is expected to fail.
