# A maintenance ended on an earlier reading

Found by a model's independent test of the core. In five zones, a staying member's host was off for a maintenance, so a drained leaver waited for its proof. Tables on the other replicas were damaged meanwhile. When the host returned, the volume went with one sound copy of each damaged value, or none.

The operator noted a maintenance only if it left under three zones. The usual wait is the coordinators' refusal to prove a short shard, which nobody noted. A frozen member did the same.

The leader now [renews the exclusion after any wait](../readings-after-a-wait.md). Tests: `maintenance_ends_on_an_earlier_reading`, and `damage_from_the_wait_for_a_short_shard_is_found_before_the_proof`.
