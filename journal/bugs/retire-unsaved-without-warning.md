# The retirement of a host that was away was saved nowhere

**Found by** an independent test of upgrade and recovery, by a model.

**How it showed.** A host whose agent was down was retired with no warning. After a lost store it was no longer
retiring.

**Cause.** Only a host's own labels held what was asked of it, while the command waited for any label of the cluster.
`retire --undo`, `maintenance` and `forget` were the same.

**Fix.** Each cluster keeps the last request about each of its hosts, with the host's history, so all its labels hold
it. Adoption applies one that is later than the host's record.

**Cost.** Labels and clusters have a new optional field, `requests.hosts`. A request about a host rewrites the labels of
the clusters on it.

**Test.** `a_request_about_a_host_that_is_away_is_adopted_from_the_other_hosts`.
