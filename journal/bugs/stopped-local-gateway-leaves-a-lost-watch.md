# A local gateway that stopped in good order left a lost watch

**Found by** a model's independent test of the fix that gave [local gateways the cluster's holders](../watches-at-local-gateways.md).

**How it showed.** A local gateway got `SIGTERM` within 200 ms of an `EXEC`. On other machines, 14 of 16 first transactions on that slot were then refused.

**Cause.** A watch that has ended leaves its note at the next pruning. The process didn't wait for that, and a note whose author is silent counts as a loss.

**Fix.** Any gateway that stops first settles its notes, as one that is upgraded already did.

**Cost.** A stop takes one more round of letters, and at most 2 s more. If no member is up at that moment, the note still stands.

**Tests.** The script of this name.
