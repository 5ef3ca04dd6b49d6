# A half-closed client holds up an upgrade

Open. **Found by** an independent test of upgrades, by a model.

Its gateway was replaced only after 60 s, and it was cut off in mid-pipeline.

**Test.** The script `half_closed_client_holds_up_an_upgrade`, which is expected to fail.
