# `status` named an error that no client got

**Found by** a model's independent test of the reports.

**How it showed.** Clients got `UNCERTAIN not run`, and `status` counted `CLUSTERDOWN`, which the manual explains differently.

**Cause.** The reply had been renamed, and its counter had not.

**Fix.** `status` and the page say `not run`, which is also true of the few replies to scans that share the counter. The metric keeps its label `clusterdown`, since users' rules may name it.

**Test.** `status_names_an_error_that_no_client_got`.
