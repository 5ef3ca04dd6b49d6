# After a lost store, a change waits for a member that never had a folder (open)

**Found by** an independent test of the operator, by a model. 02cd9fd has it too.

**How it shows.** A cluster grows while a host is down, so a member is admitted but gets no folder. The store is lost, and the host returns. The cluster stays one member short, "waiting on the
hosts of db-7 to report their volumes", and applying the spec doesn't end that. It serves meanwhile. By the code, the wait ends after `replaceAfter`.

**Cause.** A member that the coordinators know and the store doesn't is given up only by time.

**Why it is open.** No fix was built. Giving it up once its host has joined without its label would be a guess, since a disk that is mounted late looks the same.

**Test.** The script of this name, which is expected to fail.
