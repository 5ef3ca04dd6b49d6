# A clock that was set back showed a namesake's history

**Found by** a model's independent test of a known limit.

**How it showed.** A cluster was made and destroyed while the clock was an hour fast. A token with another selector then took its name, and read its users' names and where its backup was.

**Cause.** [Our own fix](selector-token-sees-other-clusters-history.md) told namesakes' rows apart by their dates. The web page's events didn't even pass that check.

**Fix.** The store keeps the cluster's id with each event and each row of the audit. One function judges both, for the page too.

**Cost.** About 30 bytes for each row. Those that 0.6.0 wrote still go by their dates.

**Tests.** `each_row_of_the_audit_tells_its_cluster_from_a_namesake`, and `security/set_back_clock_shows_a_namesakes_history`.
