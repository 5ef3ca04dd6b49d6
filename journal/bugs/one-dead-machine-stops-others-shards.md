# One dead machine of five stops the others' shards

**Found by** an independent test of the fixes of recovery, by a model.

**How it showed.** Of five members, one didn't survive a power cut. All 20 shards stopped until `ebb forget`, including the 8 whose replicas were all back.

**Cause.** A new leader doubts its map while the unheard members and two coordinators, whose disks may be old, weigh over half. Here they weigh three fifths.

**Open.** That rule is unchanged. `status` gives the command that ends the wait.

**Test.** The script `one_dead_machine_stops_others_shards`, which is expected to fail.
