# A side that was given up served on after it had met the other

**Found by** an independent test of recoveries, by a model.

**How it showed.** Two recoveries that knew nothing of each other met. `status` said that every shard waited, but both sides' primaries went on answering.

**Cause.** The leader blanked the shards' records, and a blank record ends no epoch.

**Fix.** A blank record now comes with the epoch below which all are over. That is every epoch once rivals have met, and otherwise the latest that any holder shows. It is sent from format 2.

**Cost.** Both sides stop until a person chooses, as the manual said that they did.

**Test.** `a_side_that_was_given_up_stops_serving_once_it_meets_the_other`.
