# A seat was offered for ever to a member whose disk hung

**Found by** an independent test of the operator, by a model.

**How it showed.** A coordinator's host was retired, and its seat went to a member that sent heartbeats but could sync
nothing. The retirement never ended, though the zone had a sound member.

**Cause.** Every member that was up was as good an heir as any other, and nothing timed the offer out.

**Fix.** The leader reports how long each log that is behind has stood still, whatever the reason, and remembers it for
two minutes. After 15 s the seat is offered to another. Heirs that have failed so, are in a crash loop or are sidelined
come last, and one whose host's disk has failed isn't offered a seat.

**Cost.** The coordinators' observation has a new field.

**Test.** `a_seat_passes_over_heirs_that_never_take_the_log`, and the script `hung_heir_blocks_coordinator_move`.
