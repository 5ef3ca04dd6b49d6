# After a lost store, a pause ended on an earlier reading

Found by a model's independent test of the core. A pause kept three drained leavers, the store was lost, and the staying replicas were damaged. At `ebb resume` all three volumes went at once, with the only sound copies of six values.

The note that a leaver had been kept was in the store. It was made again only for members with a ledger stage, and a pause marks nobody.

Every member that the coordinators show as leaving is now noted, with or without a stage, and [the leader notices the wait too](../readings-after-a-wait.md). Tests: `lost_store_lets_a_pause_end_on_an_earlier_reading`, and `no_reading_from_before_the_end_of_a_pause_counts_after_a_lost_store`.
