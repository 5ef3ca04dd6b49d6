# `status` names `ebb recover` while every replica fails its reads

**Found by** the simulator, seeds 81006538 and 81007793 at `cd15f1f`: 2 of 14,000.

Every replica of a shard failed its reads for over 8 s, and `status` suggested `ebb recover --dry-run`. The simulator allows that only once a disk is lost, and these errors would have passed.

While they last, nothing tells them from damage, and the suggestion is only of a dry run. We changed neither the advice nor the check, so such a seed still fails. `crates/sim/tests/reports.rs` has one as an ignored test.
