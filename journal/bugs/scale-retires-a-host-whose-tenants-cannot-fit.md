# `scale --retire` checked no room for the host's other tenants

**Found by** a model's independent test of the operator's requests.

**How it showed.** The request was accepted with the false warning that a database hadn't answered. A disk filled to 85%, and that cluster stayed blocked.

**Cause.** Only the named clusters were observed for the request.

**Fix.** The tenants of the hosts that a scale retires, or that an undo takes back, are observed too.

**Cost.** Such a request waits for more clusters' answers, as `ebb retire` does.

**Tests.** `a_shrink_that_retires_a_host_is_judged_with_the_data_of_all_its_tenants`, and `operator/scale_retires_a_host_whose_tenants_cannot_fit`.
