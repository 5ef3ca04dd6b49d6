# On ZFS a proof read a cache

**Found by** a review of the journal, by a model.

**How it showed.** With zfs-fuse 0.7.0, a value went bad on the device under two of three replicas. The third was replaced and destroyed, and neither bad copy was noticed.
With `primarycache=metadata` both were found first. OpenZFS wasn't tried, since the kernel at hand lacks it.

**Cause.** ZFS keeps a cache of its own, below the kernel's.

**Attempts.** The failing run asks for `O_DIRECT` and drops the file's pages, which is all that a process can ask of one file, and neither reaches that cache. The other ways weren't built:

- Setting `primarycache`, or running `zpool scrub`, takes rights over the pool that a member doesn't have.
- Reading other data until the cache is flushed proves nothing, since ZFS keeps what is read often.
- Writing each file again from the cache would mend the device, but costs all the data at each shrink, and as much again in any snapshot.

**Fix.** A check that can't be made holds the removal. The agent asks `zfs get` once for each mount, and reports whether data may be cached. No proof counts while a staying member is on such a host, and
`status` gives the setting.

**Cost.** With the defaults of ZFS, no shrink or replacement ends until a person sets `primarycache=metadata`, which slows reads. Only a reboot empties the cache, but a restart of the agent is enough to be believed.

**Test.** `no_volume_goes_on_the_word_of_a_replica_that_can_only_read_a_cache`, and the script of this name. That now accepts the wait with its reason, and its control still has to find the damage.
