# A late host ended a hold on an earlier reading

Found by a review of the proof, and then shown on real processes. The store was lost during a hold, and the leaver's agent rejoined 3 s after the others. The leaver was retired at once, on readings from before the hold, and four damaged values went with its volume.

A member that the store has no volume for is proved by a path of its own, which had no renewal.

That path now goes by the same notes, and [the leader renews the exclusion](../readings-after-a-wait.md) whoever asks. Tests: `late_host_ends_a_hold_on_an_earlier_reading`, and `damage_from_a_time_when_nobody_asked_is_found_before_the_proof`.
