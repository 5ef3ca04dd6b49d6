# A volumeSize that was too small passed in an outage

**Found by** an independent test of the operator, by a model.

**How it showed.** A stopped cluster was started with volumes that its data did not fit. They were resized, and every
write got `OOM`. Its `shards` could be lowered too.

**Cause.** With no observation everything fits. The later check held only leavers and joiners, and trusted a new leader
that knew no sizes yet.

**Fix.** Smaller volumes are checked like fewer members, and wait with the rest of the request. Neither is acted on
while members register. The operator records the number of shards, by which a request is judged in an outage. `retire`
and `replace` need no later check, because a drain that lacks room waits.

**Cost.** The operator's state has a new optional field, `shards`. A shrink starts only once a new leader has heard from
its members.

**Test.** `volumes_that_the_data_does_not_fit_are_not_resized_after_a_stop` and
`the_shards_of_a_stopped_cluster_cannot_be_lowered`.
