# After a lost store, changes of users passed over a silent gateway

**Found by** an independent test of access, by a model.

**How it showed.** A gateway with no member was cut off, and the store was lost. Removing a user and requiring TLS then gave no warning, and `ebb wait` exited 0, while that user wrote there in the clear.

**Cause.** Only the store knew what each gateway served, and whether a change was still awaited. A new store took the lack of both for a no.

**Fix.** A host that is silent, and of whose gateway the store knows nothing, counts as a port of every cluster. Users that are adopted from a record count as awaited until every port has confirmed them.

**Cost.** After a lost store, a dead host keeps a cluster that requires TLS from converging until it is forgotten.

**Tests.** `security/lost_store_forgets_a_silent_gateway`, which failed before the fix, and `a_lost_store_does_not_know_that_every_port_has_the_users`.
