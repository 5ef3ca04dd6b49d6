# A seal that was lifted before it began left its gateway out of the maps

**Found by** a model's independent test of [hand-overs that overlap](../overlapping-hand-overs.md). No release had it.

**How it showed.** A gateway in a spread put off a maintenance's seal, and the maintenance was lifted. It was in none of 38 maps 30 s later, while `status` said converged.

**Cause.** At the spread's end it called itself leaving, since a seal had been asked for. Only the next change of purpose would have undone that.

**Fix.** A gateway is leaving exactly while its hand-over is a seal. No seal is [put off](put-off-seal-reorders-ioredis.md) any more.

**Test.** `lifted_seal_leaves_a_gateway_out_of_the_maps`.
