# A machine from staging brought staging's requests to production

**Found by** an independent test of upgrades, by a model.

**How it showed.** An empty machine was forgotten in one installation and joined another. That one then listed the other's hosts and cluster, lost a token, and could save no request.

**Cause.** Records named no installation, and the highest serial won.

**Fix.** A [signature](../signed-records.md) by the installation's root key names it. `ebb agent` also renames the records of the installation that the host leaves, which covers unsigned ones.
Another installation's volumes are left alone, and `ebb events` says so.

**Cost.** A new installation no longer adopts the volumes of one whose store and `recovery` file are both lost. The manual never offered that. `ebb export --from` reads them.

**Tests.** `regressions/operator/moved_machine_brings_foreign_requests.py`, and `forgeries.rs` among the orchestrator's core tests.
