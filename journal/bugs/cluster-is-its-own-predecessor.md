# A cluster became its own predecessor

**Seen** in `sim run --stores`, seed 57000096, which 0.5.0 fails too: an acknowledged cluster vanished as a host joined a
rebuilt store, with no event, and its folder was set aside. Two of 600 fresh seeds failed in this family.

**Cause.** The first release kept no list of a cluster's earlier namesakes, so each start of the store fills an empty list
from the graves of that name. A destruction that was never saved leaves a grave beside a cluster that lives on. The next
start then made the cluster its own predecessor. A later adoption took its record for a namesake whose creation was void,
and dropped it. By the code, `bury_predecessors` could do the same to a cluster that has data.

I first suspected the order in which hosts join, and `drop_unsaved_namesake`. A breakpoint on `remove_cluster` showed
the caller, and printing its list showed its own id.

**Fix.** A start removes a cluster's own id from the list, whether it was just filled in or an earlier release stored it.
The seed is now in `every_acknowledged_request_stands_whatever_becomes_of_the_store`.

**Left open:** seed 57000171. A cluster is destroyed, and the store goes back twice, the first time with one host in reach. A host then
makes an empty folder for the destroyed cluster before it has heard of the grave. My guess, from the code, is that the
host dropped its note of the destruction because the first old store still listed the cluster. No data is at stake.
