# With an old store, a cluster that was once restored kept its successor down

**Found by** an independent test of the fixes to recovery, by a model. The fix that lets a restored backup keep its name caused it.

**How it showed.** A cluster was restored from a backup, later destroyed on purpose, and created again. When the store went back, the destroyed one kept the name.

**Cause.** The note that a cluster was restored was never cleared.

**Fix.** It is cleared when a host has seen the cluster destroyed and has none of its folders.

**Cost.** A restore that lacks one such host's folders may yield its name to a newer cluster. Its other folders are then set aside, not deleted.

**Test.** The script of this name.
