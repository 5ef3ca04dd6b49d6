# A deleted pod freed a leaver that was held

**Found by** an independent test of an on-call engineer's work, by a model.

**How it showed.** The leaver was destroyed within 4 s, and the host in maintenance then took all writes down with it.

**Cause.** The hold applied only while the leaver was up at that instant. So did the hold for space.

**Fix.** Both last until the leaver has been down for `replaceAfter`, or is forgotten. Holding it after a maintenance has run out was tried too. Two simulated shrinks then never ended, so that case stays open.

**Test.** `regressions/outage/deleted_pod_frees_a_leaver_held_for_maintenance.py`.
