# A cancel freed a held leaver's copies unread

Found by a model's independent test of a review's cases. Values were damaged on the staying replicas during a hold. `ebb cancel` kept the leaver, which then freed its copies, and the values were in no table. Ending the hold would have mended them.

A member skips the reading if one of the replicas was made from its copy, and that exception had no end.

It now [lasts 5 s, and never applies to a leaver](../readings-after-a-wait.md#spare-copies). So a cancel costs a reading of each shard that had moved. Tests: `cancel_frees_a_held_leavers_shards_unread`, `a_leaver_that_is_called_back_frees_no_copy_before_the_replicas_are_read_back`, and
`a_request_that_names_no_exclusion_needs_a_pass_since_the_asking_began`.
