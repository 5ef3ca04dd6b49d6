# The wait for a seal ended on an earlier reading

Found by a review of the proof, and then shown on real processes. A retired host's agent and gateway were frozen, so its drained member waited for a seal. Four values were damaged on the staying replicas meanwhile, and went with its volume.

The reasons to keep a leaver were listed twice, and the list that renews exclusions lacked this one.

There is now [one list](../readings-after-a-wait.md). Test: `wait_for_a_seal_ends_on_an_earlier_reading`.
