# After one `MOVED`, redis-py's scans gave each key twice

Found by an independent test of clients and gateways, by a model.

**Cause.** The redirect named the new scanner's main port, and redis-py added that to a map which had the old scanner's.

**Fix and cost.** [No library is redirected](shared-client-splits-a-pipeline.md).

**A lead that is left.** `CLUSTER NODES` lists the port that is asked, with no slots, so a client that scans every line of it can get repeats. None of the tested libraries does.

**Test.** `regressions/wrong/moved_adds_a_second_scanner.py`.
