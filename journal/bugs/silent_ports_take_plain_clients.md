# A silent port took plain clients while its cluster was converged

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A removed user wrote in the clear at a cut-off controller's endpoint, while `ebb wait` exited 0. After a restart of the orchestrator, it did so at a member whose agent was stopped.

**Cause.** What endpoints and agents had saved was known only from reports in memory, and silence counted as having nothing old.

**Fix.** A change of users marks the cluster in the store, until every port has been seen with it. Meanwhile a silent port counts as behind.
Counting silence so at all times was rejected: the loss of any controller would leave every cluster that needs TLS unconverged. The mark goes with a lost store.

**Cost.** One more write to the store for each change. A dead controller holds `ebb wait` after TLS is required, until it is forgotten.

**Tests.** The scripts `cut_off_endpoint_takes_plain_clients` and `silent_agents_member_takes_plain_clients`.
