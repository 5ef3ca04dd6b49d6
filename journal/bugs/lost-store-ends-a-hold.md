# A lost store ended a hold

Found by a model's independent test of the operator's requests. It showed in two ways.

- If the leaver's host rejoined 5 s late, the leaver was a stray, which was drained and retired with no regard for its window or hold.
- The leaver of a retirement was marked again without its cause. So the cancel that `status` recommends recalled nobody, and cleared the hold.

The cause, the limits and the hold's count are now among the requests that the keepers save ([each leaver's own limits](../limits-of-each-leaver.md)). An excluded stray keeps to them like any leaver, until it has
been down for `replaceAfter`. So a shrink now waits for the agent of a held leaver that still runs.

Tests: `lost_store_and_a_late_host_end_a_hold`, `cancel_after_a_lost_store_destroys_a_held_leaver`, and the stories in `holds.rs` about a lost store.
