# The cancel that `status` recommends destroyed a leaver held by `ebb label --hold`

Found by a model's independent test of the operator's requests. The folder went 0.5 s after `ebb cancel`. A cancel kept the cluster only on retiring hosts, so the member stayed misplaced, and the cancel cleared its hold.

A cancel now also keeps the cluster on a host that has lost its label. It can't put the label back, since other clusters may select by it. So `status` asks for the label, and removing it again
makes the member leave. After a rollback, 0.6.0 makes such a member leave at once.

Tests: `cancel_of_a_held_relabelling_destroys_the_leaver` and `a_cancel_keeps_a_held_leaver_whose_host_has_lost_its_label_until_somebody_asks_again`.
