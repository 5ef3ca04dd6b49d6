# A gateway whose clock was far ahead evicted live ones

**Found by** a model's reading of the journal, and then shown by a test.

**How it showed.** A slot had 64 gateways, and another wrote there with a clock that was hours ahead. It took a live gateway's seat, whose open writes then got a needless `UNCERTAIN`.

**Cause.** A seat counted as unused if it was 15 minutes behind the newcomer's generation alone.

**Fix.** Eight other seats must be that far ahead of it too. One would not do, since the same machine gets a new seat at each restart. The median would double the list when a
whole fleet restarts. The member's own clock would only move the trust to another machine.

**Cost.** When all of a slot's gateways are replaced at once, its list grows by eight seats. A wrong clock still evicts once it has eight seats in a slot.

**Test.** `a_gateway_whose_clock_is_far_ahead_evicts_no_live_ones_dedup_record`.
