# Salvaged rows pushed newer ones out of the audit

**Found by** a model's independent test of [the salvage of set-aside logs](one-old-controller-erases-the-ledger.md), before its release.

**How it showed.** A recovered controller has missed 1,000 like rows. It writes ten more, salvages the others, and writes fifteen more. The ten were gone, and older rows were kept.

**Cause.** A series is a ring of 1,000 rows, in the order of their numbers. Salvaged rows were numbered after the present ones, so the ring lost the newer rows first.

**Fix.** The salvage writes the series again from its oldest salvaged row on, in the order of the audit. The core keeps only each series' count, so the request carries those rows, and is refused if the count has changed since.

We only weighed putting the salvaged rows in the ring's last free places. That rewrites almost nothing, but they would go before the still older rows that both logs share.

**Cost.** The rows that get new numbers appear in the orchestrator's log a second time. A refused salvage is tried again after 30 s.

**Tests.** `salvaged_rows_push_newer_ones_out_of_the_audit` and `a_series_with_salvaged_rows_loses_its_oldest_first`.
