# A finalize returned before the gateways knew of it

**Found by** a model's review of [a test that had been loosened](../loosened-tests.md).

**How it showed.** For about 0.3 s after `ebb upgrade --finalize` had returned, gateways told clients that `HINCRBY` waits for that command.

**Cause.** The command waited only for the orchestrator's record. And a gateway that had the record still took up its format only at its next poll, up to 0.5 s later.

**Fix.** A gateway takes up the format before it reports the record, and the command waits for those reports.

**Cost.** The command waits up to 10 s for a machine that has just fallen silent, and then returns as before. A local gateway still learns of a finalize only with its next permit.

**Test.** `finalize_returns_before_gateways_know`.
